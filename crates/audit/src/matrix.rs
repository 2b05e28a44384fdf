//! Linear algebra on activations and weights. Every matrix acts on row vectors.

use std::sync::Arc;

use shapeshift_model::{Basis, MatrixLayout, MatrixRole, ModelError, Seed, Side, StageState, StageWeights};

pub(crate) type Matrix = nalgebra::DMatrix<f64>;

/// The regularization of a least-squares fit, relative to the mean eigenvalue of the inputs' Gram matrix.
const RIDGE: f64 = 1e-6;

pub(crate) fn convert_to_matrix(values: &[f32], column_count: usize) -> Matrix {
    Matrix::from_row_iterator(values.len() / column_count, column_count, values.iter().copied().map(f64::from))
}

pub(crate) fn convert_to_values(matrix: &Matrix) -> Vec<f32> {
    matrix.transpose().iter().map(|value| *value as f32).collect()
}

/// Returns the orthogonal `M` that minimizes `|X M - Y|`, given `covariance = Xᵀ Y`.
pub(crate) fn solve_procrustes(covariance: Matrix) -> Matrix {
    let decomposition = covariance.svd(true, true);
    decomposition.u.expect("U was requested") * decomposition.v_t.expect("V was requested")
}

/// Returns the `M` that minimizes `|inputs M - targets|`, regularized toward the identity.
pub(crate) fn solve_least_squares(inputs: &Matrix, targets: &Matrix) -> Matrix {
    let (gram, width) = (inputs.tr_mul(inputs), inputs.ncols());
    let ridge = Matrix::identity(width, width) * (RIDGE * gram.trace() / width as f64);
    (gram + &ridge).lu().solve(&(inputs.tr_mul(targets) + ridge)).unwrap_or_else(|| Matrix::identity(width, width))
}

fn read_matrix(weights: &StageWeights, layout: &MatrixLayout) -> Matrix {
    convert_to_matrix(&weights.as_slice()[layout.get_range()], layout.column_count)
}

fn find_matrix(weights: &StageWeights, role: MatrixRole) -> Option<&MatrixLayout> {
    weights.get_layout().get_matrices().iter().find(|layout| layout.role == role)
}

/// Concatenates the weight vectors in `basis` of all matrices whose other dimension is never transformed.
fn collect_vectors(weights: &StageWeights, basis: Basis) -> Vec<f32> {
    let mut values = Vec::new();
    for layout in weights.get_layout().get_matrices() {
        if (layout.row_basis, layout.column_basis) == (Basis::Fixed, basis) {
            values.extend(&weights.as_slice()[layout.get_range()]);
        } else if (layout.row_basis, layout.column_basis) == (basis, Basis::Fixed) {
            values.extend(convert_to_values(&read_matrix(weights, layout).transpose()));
        }
    }
    values
}

/// Returns the stage's weights as rows in the basis of the boundary at `side`. A rotation of that boundary multiplies
/// them by its transform, and no other rotation changes them.
pub(crate) fn project_weights(weights: &StageWeights, side: Side) -> Matrix {
    let rows = convert_to_matrix(&collect_vectors(weights, Basis::Residual), weights.get_config().width);
    let read_role = |role| find_matrix(weights, role).map(|layout| read_matrix(weights, layout));
    let (basis, projection) = match side {
        Side::Incoming => (Basis::Incoming, read_role(MatrixRole::Entry).map(|entry| entry.transpose())),
        Side::Outgoing => (Basis::Outgoing, read_role(MatrixRole::Exit)),
    };
    let rows = projection.map(|projection| &rows * projection).unwrap_or(rows);
    let values = [convert_to_values(&rows), collect_vectors(weights, basis)].concat();
    convert_to_matrix(&values, weights.get_config().get_boundary_width())
}

/// Returns a stage with an empty optimizer state. The audit never uses a stage's data seed.
pub(crate) fn create_stage(weights: StageWeights) -> Arc<StageState> {
    Arc::new(StageState::from_weights(weights, &Seed::from_bytes([0; 32])))
}

/// Returns `stage` with `update` applied to its matrix of `role`.
pub(crate) fn update_matrix(
    stage: &StageState,
    role: MatrixRole,
    update: impl Fn(Matrix) -> Matrix,
) -> Result<Arc<StageState>, ModelError> {
    update_matrices(stage, |layout| layout.role == role, update)
}

/// Returns a stage whose output is that of `stage` times `map`.
pub(crate) fn multiply_output(stage: &StageState, map: &Matrix) -> Result<Arc<StageState>, ModelError> {
    update_matrices(stage, |layout| layout.column_basis == Basis::Outgoing, |matrix| matrix * map)
}

fn update_matrices(
    stage: &StageState,
    is_selected: impl Fn(&MatrixLayout) -> bool,
    update: impl Fn(Matrix) -> Matrix,
) -> Result<Arc<StageState>, ModelError> {
    let weights = stage.get_weights();
    let mut values = weights.as_slice().to_vec();
    for layout in weights.get_layout().get_matrices().iter().filter(|layout| is_selected(layout)) {
        values[layout.get_range()].copy_from_slice(&convert_to_values(&update(read_matrix(weights, layout))));
    }
    StageWeights::new(weights.get_config(), weights.get_stage_index(), values).map(create_stage)
}
