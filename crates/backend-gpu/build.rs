//! Compiles each `shaders/NAME.comp` to SPIR-V, and defines the constant `NAME` with that code and its source.

use std::error::Error;
use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};

use glslang::{Compiler, CompilerOptions, ShaderInput, ShaderSource, ShaderStage, SpirvVersion, Target, VulkanVersion};

const SHADER_DIRECTORY: &str = "shaders";
/// The macros of each variant: the one with the CPU's bits, and then one for each `ElementType`.
const VARIANTS: [&[&str]; 4] = [&["F32", "EXACT"], &["F32"], &["F16"], &["BF16"]];
const F32_ONLY_KERNELS: [&str; 7] = [
    "attention_weights",
    "cached_attention",
    "elementwise",
    "elimination_panel",
    "embedding_gradient",
    "softmax",
    "squared_norm",
];
/// The one kernel that has no variant without f64. No training pass uses it.
const EXACT_ONLY_KERNEL: &str = "squared_norm";

/// Returns a file's text with its includes expanded.
fn read_source(file_name: &str) -> std::io::Result<String> {
    let text = fs::read_to_string(Path::new(SHADER_DIRECTORY).join(file_name))?;
    let expand_line = |line: &str| match line.strip_prefix("#include ") {
        Some(quoted_name) => read_source(quoted_name.trim_matches('"')),
        None => Ok(format!("{line}\n")),
    };
    text.lines().map(expand_line).collect()
}

fn compile_source(source: String) -> Result<Vec<u32>, Box<dyn Error>> {
    let target = Target::Vulkan { version: VulkanVersion::Vulkan1_3, spirv_version: SpirvVersion::SPIRV1_6 };
    let (source, options) = (ShaderSource::from(source), CompilerOptions { target, ..Default::default() });
    let input = ShaderInput::new::<(&str, Option<&str>)>(&source, ShaderStage::Compute, &options, None, None)?;
    Ok(Compiler::acquire().ok_or("cannot initialize glslang")?.create_shader(input)?.compile()?)
}

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={SHADER_DIRECTORY}");
    let output_directory = PathBuf::from(std::env::var("OUT_DIR")?);
    let mut constants = String::new();
    for entry in fs::read_dir(SHADER_DIRECTORY)? {
        let file_name = entry?.file_name().display().to_string();
        let Some(name) = file_name.strip_suffix(".comp") else { continue };
        let source = read_source("common.glsl")? + &read_source("arithmetic.glsl")? + &read_source(&file_name)?;
        let mut binaries = String::new();
        let variant_count = match name {
            EXACT_ONLY_KERNEL => 1,
            _ if F32_ONLY_KERNELS.contains(&name) => 2,
            _ => VARIANTS.len(),
        };
        for macros in &VARIANTS[..variant_count] {
            let (variant, definitions) = (macros.join("_"), macros.join("\n#define "));
            let text = format!("#version 460\n#define {definitions}\n{}{source}", read_source("vulkan.glsl")?);
            let words = compile_source(text).unwrap_or_else(|error| panic!("{file_name} for {variant}: {error}"));
            let path = output_directory.join(format!("{name}.{variant}.spv"));
            fs::write(&path, Vec::from_iter(words.into_iter().flat_map(u32::to_le_bytes)))?;
            write!(binaries, "include_bytes!({path:?}), ")?;
        }
        let value = format!("Kernel {{ name: {name:?}, source: {source:?}, spirv: &[{binaries}] }}");
        writeln!(constants, "pub static {}: Kernel = {value};", name.to_uppercase())?;
    }
    Ok(fs::write(output_directory.join("shaders.rs"), constants)?)
}
