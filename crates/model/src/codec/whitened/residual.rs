//! The rounding errors that a replica feeds back into its next contribution.

use std::ops::Range;

use bytes::Bytes;
use rayon::prelude::*;
use shapeshift_kernels::Buffer;

use super::units::Tile;
use crate::fold::StageTransforms;
use crate::numeric::add_multiple;
use crate::{Basis, decode_rows_with, encode_rows, get_encoded_byte_count};

const STORED_BITS: u8 = 8;

#[derive(Clone)]
struct TileErrors {
    matrix_index: usize,
    units: Range<usize>,
    width: usize,
    /// See [`super::UnitMatrix::get_bases`].
    bases: [Basis; 2],
    rows: Bytes,
}

impl TileErrors {
    /// Returns `None` if an error is not finite.
    fn decode_units(&self, units: &Range<usize>) -> Option<Buffer> {
        let [start, end] = [units.start, units.end]
            .map(|unit| get_encoded_byte_count(unit - self.units.start, self.width, STORED_BITS));
        decode_rows_with(&self.rows[start..end], units.len(), self.width, STORED_BITS, Buffer::allocate).ok()
    }
}

/// What one replica's encodings left out of one update, as a sum of terms. It is local, and losing it adds only one
/// step's rounding noise to the weights.
#[derive(Clone, Default)]
pub struct Residual {
    terms: Vec<TileErrors>,
}

impl FromIterator<Self> for Residual {
    fn from_iter<I: IntoIterator<Item = Self>>(residuals: I) -> Self {
        Self { terms: residuals.into_iter().flat_map(|residual| residual.terms).collect() }
    }
}

impl Residual {
    pub fn add_residual(&mut self, other: Self) {
        self.terms.extend(other.terms);
    }

    pub(super) fn add_errors(&mut self, tile: &Tile, errors: &[f32]) {
        let (width, bases) = (tile.matrix.width, tile.matrix.get_bases());
        let rows = encode_rows(errors, width, STORED_BITS).into();
        self.terms.push(TileErrors { matrix_index: tile.matrix_index, units: tile.units.clone(), width, bases, rows });
    }

    /// Adds `factor` times the residual of `tile` to its `values`.
    pub(super) fn add_to_tile(&self, tile: &Tile, factor: f32, values: &mut [f32]) {
        for term in self.terms.iter().filter(|term| term.matrix_index == tile.matrix_index) {
            let units = term.units.start.max(tile.units.start)..term.units.end.min(tile.units.end);
            if !units.is_empty()
                && let Some(errors) = term.decode_units(&units)
            {
                add_multiple(&mut values[(units.start - tile.units.start) * term.width..], factor, &errors);
            }
        }
    }

    /// Returns the residual in new bases. It omits matrices whose units a fold mixes.
    pub(crate) fn fold(&self, transforms: &StageTransforms) -> Self {
        let terms = self.terms.par_iter().filter(|term| term.bases[1] == Basis::Fixed).filter_map(|term| {
            let mut errors = term.decode_units(&term.units)?;
            transforms.get_transform(term.bases[0])?.multiply_right(&mut errors);
            Some(TileErrors { rows: encode_rows(&errors, term.width, STORED_BITS).into(), ..term.clone() })
        });
        Self { terms: terms.collect() }
    }
}
