//! Prints one core's peak multiply-add rate and the rates of the products that training uses, in GFLOP/s.
//!
//! Usage: `time_products [ROWSxDEPTHxCOLUMNS...]`

use std::hint::black_box;
use std::time::Instant;

use shapeshift_kernels::{
    Buffer, MatrixView, MatrixViewMut, OperandSide, PackedMatrix, Precision, QuantizedMatrix, Scalar, WriteMode,
    has_quantized_products, multiply_matrices, multiply_packed, multiply_quantized, multiply_symmetric,
    multiply_with_precision, run_on_instruction_set, run_vectorized,
};

const DEFAULT_SHAPES: [&str; 8] = [
    "128x128x128",
    "128x128x352",
    "128x352x128",
    "100x200x550",
    "128x2048x6912",
    "2048x128x6912",
    "2048x2048x2048",
    "1x2048x6912",
];

/// Returns the best GFLOP/s of an operation with `work` multiply-adds, which discounts other processes' interference.
fn measure_rate(work: usize, mut operation: impl FnMut()) -> f64 {
    let (start, mut times) = (Instant::now(), Vec::new());
    while times.len() < 5 || start.elapsed().as_secs_f64() < 0.2 {
        let round_start = Instant::now();
        operation();
        times.push(round_start.elapsed().as_secs_f64());
    }
    times.sort_by(f64::total_cmp);
    2.0 * work as f64 / times[0] / 1e9
}

/// Times independent multiply-add chains that stay in registers: 12 with AVX-512.
fn measure_peak_rate() -> f64 {
    const CHAIN_COUNT: usize = 192;
    const STEP_COUNT: usize = 100_000;
    measure_rate(CHAIN_COUNT * STEP_COUNT, || {
        run_vectorized(
            #[inline(always)]
            || {
                let (mut sums, factor, addend) = black_box(([1.0f32; CHAIN_COUNT], 0.5f32, 0.25f32));
                for _ in 0..STEP_COUNT {
                    sums.iter_mut().for_each(|sum| *sum = sum.mul_add(factor, addend));
                }
                black_box(sums);
            },
        );
    })
}

/// Returns the output, left and right buffers of a product.
fn create_buffers<T: Scalar + From<f32>>([row_count, depth, column_count]: [usize; 3]) -> [Buffer<T>; 3] {
    [row_count * column_count, row_count * depth, depth * column_count].map(|length| {
        Buffer::copy_from(&(0..length).map(|index| T::from((index % 97) as f32 / 97.0 - 0.5)).collect::<Vec<_>>())
    })
}

fn print_rates(shape: [usize; 3]) {
    let ([row_count, depth, column_count], work) = (shape, shape.iter().product());
    let [mut output, left_values, right_values] = create_buffers::<f32>(shape);
    let (left, right) =
        (MatrixView::new(&left_values, row_count, depth), MatrixView::new(&right_values, depth, column_count));
    let transposed_left = MatrixView::new(&left_values, depth, row_count).transpose();
    let transposed_right = MatrixView::new(&right_values, column_count, depth).transpose();
    let mut print_rate = |name: &str, multiply: &dyn Fn(MatrixViewMut<f32>)| {
        print!(
            "  {name} {:.0}",
            measure_rate(work, || multiply(MatrixViewMut::new(&mut output, row_count, column_count)))
        );
    };
    print!("{row_count}x{depth}x{column_count}:");
    print_rate("AB", &|output| multiply_matrices(output, left, right));
    print_rate("ABt", &|output| multiply_matrices(output, left, transposed_right));
    if row_count == column_count {
        print_rate("symmetric", &|output| multiply_symmetric(output, left, left.transpose()));
    }
    for (name, precision) in [("f32", Precision::EXACT), ("bf16", Precision::select_bf16())] {
        let packed = PackedMatrix::new(right, precision);
        print_rate(&format!("{name}-packed"), &|output| multiply_packed(output, left, &packed, WriteMode::Overwrite));
        print_rate(&format!("{name}-AtB"), &|output| {
            multiply_with_precision(output, transposed_left, right, WriteMode::Add, precision)
        });
    }
    if has_quantized_products() {
        let quantize_left = |left| QuantizedMatrix::new(left, OperandSide::Left, Buffer::allocate);
        let (quantized_left, right) =
            (quantize_left(left), QuantizedMatrix::new(right, OperandSide::Right, Buffer::allocate));
        print_rate("int8-rounded", &|output| multiply_quantized(output, &[[&quantized_left, &right]], WriteMode::Add));
        for (name, left) in [("int8-packed", left), ("int8-At-packed", transposed_left)] {
            print_rate(name, &|output| {
                multiply_quantized(output, &[[&quantize_left(left), &right]], WriteMode::Overwrite)
            });
        }
    }
    let [mut output, left, right] = create_buffers::<f64>(shape);
    let (left, right) = (MatrixView::new(&left, row_count, depth), MatrixView::new(&right, depth, column_count));
    println!(
        "  f64 {:.0}",
        measure_rate(work, || multiply_matrices(MatrixViewMut::new(&mut output, row_count, column_count), left, right))
    );
}

fn main() -> Result<(), String> {
    let mut shapes: Vec<String> = std::env::args().skip(1).collect();
    if shapes.is_empty() {
        shapes = DEFAULT_SHAPES.map(String::from).to_vec();
    }
    run_on_instruction_set(shapeshift_kernels::InstructionSet::get_current(), 1, || {
        println!("f32 peak {:.0}", measure_peak_rate());
        for shape in shapes {
            let sizes: Option<Vec<usize>> = shape.split('x').map(|size| size.parse().ok()).collect();
            print_rates(
                sizes
                    .and_then(|sizes| sizes.try_into().ok())
                    .ok_or(format!("shape {shape} is not ROWSxDEPTHxCOLUMNS"))?,
            );
        }
        Ok(())
    })
}
