//! Compiles a kernel's GLSL source as CUDA C++, with NVRTC.

use std::ffi::{CStr, CString};

use cudarc::nvrtc::{result, sys};

use crate::DeviceError;
use crate::shaders::Program;

pub const ENTRY_POINT: &CStr = c"run_kernel";
const MIN_NVRTC_VERSION: i32 = 12;
const PRELUDE: &str = include_str!("../../shaders/cuda.cuh");

impl From<result::NvrtcError> for DeviceError {
    fn from(error: result::NvrtcError) -> Self {
        Self::Driver(error.to_string())
    }
}

/// Makes the source the body of a structure, whose base holds the push constants and whose fields are the variables
/// that GLSL keeps for each invocation.
fn translate_source(program: &Program) -> String {
    let (element_type, (_, _, constants)) = (program.element_type, program.get_key(false));
    let declaration = program.kernel.source.split_once("layout(push_constant) uniform Arguments {");
    let (before, rest) = declaration.expect("a kernel has arguments");
    let (arguments, after) = rest.split_once("};").expect("the block of arguments ends");
    let specialize_constant = |line: &str| {
        let (id, declaration) = line.strip_prefix("layout(constant_id = ")?.split_once(") const ")?;
        Some(format!(
            "static constexpr {} = {};\n",
            declaration.split_once('=')?.0,
            constants[id.parse::<usize>().ok()?]
        ))
    };
    let translate_line = |line: &str| match line.split_once(' ') {
        Some(("shared", _)) => String::new(),
        Some(("const", declaration)) => format!("static constexpr {declaration}\n"),
        _ => specialize_constant(line).unwrap_or_else(|| format!("{line}\n")),
    };
    let body: String = before.lines().chain(after.lines()).map(translate_line).collect();
    let (type_name, workgroup_size) = (format!("{element_type:?}").to_uppercase(), program.workgroup_size);
    let macros = [(program.uses_warpgroups, "#define WARPGROUPS\n"), (program.is_exact, "#define EXACT\n")];
    let definitions = String::from_iter(macros.into_iter().filter_map(|(is_defined, line)| is_defined.then_some(line)));
    format!(
        "{definitions}#define CUDA\n#define {type_name}\n#define WORKGROUP_SIZE {workgroup_size}u\n{PRELUDE}
        struct Arguments {{ {arguments} }};
        struct Kernel : Arguments {{\n{body}}};
        extern \"C\" __global__ __launch_bounds__(WORKGROUP_SIZE) void {}(Arguments arguments) {{
            Kernel kernel;
            static_cast<Arguments&>(kernel) = arguments;
            kernel.main();
        }}",
        ENTRY_POINT.to_string_lossy()
    )
}

/// Fails unless the installed NVRTC accepts C++20 and knows `architecture`.
pub fn check_compiler(architecture: i32) -> Result<(), DeviceError> {
    let (mut major, mut minor, mut count) = (0, 0, 0);
    // SAFETY: the list has the length that NVRTC reports.
    let architectures = unsafe {
        sys::nvrtcVersion(&mut major, &mut minor).result()?;
        if major < MIN_NVRTC_VERSION {
            return Err(DeviceError::Driver(format!(
                "NVRTC is {major}.{minor}, but must be {MIN_NVRTC_VERSION}.0 or newer"
            )));
        }
        sys::nvrtcGetNumSupportedArchs(&mut count).result()?;
        let mut architectures = vec![0; count as usize];
        sys::nvrtcGetSupportedArchs(architectures.as_mut_ptr()).result()?;
        architectures
    };
    let describe_failure =
        || DeviceError::Driver(format!("NVRTC {major}.{minor} cannot compile for sm_{architecture}"));
    architectures.contains(&architecture).then_some(()).ok_or_else(describe_failure)
}

/// Returns the machine code of `program` for an `architecture` such as 90. NVRTC must be installed.
pub fn compile_program(program: &Program, architecture: i32) -> Result<Vec<u8>, DeviceError> {
    let source = CString::new(translate_source(program)).expect("a kernel has no zero byte");
    let architecture_option =
        format!("--gpu-architecture=sm_{architecture}{}", if program.uses_warpgroups { "a" } else { "" });
    let options = [&architecture_option, "--std=c++20", "--fmad=false", "--device-as-default-execution-space"];
    let handle = result::create_program(&source, None)?;
    // SAFETY: the handle is destroyed once, after its last use, and the code's buffer has the size that NVRTC reports.
    unsafe {
        let compile = || {
            if let Err(error) = result::compile_program(handle, &options) {
                let log = result::get_program_log(handle)?;
                let (name, log) = (program.kernel.name, String::from_utf8_lossy(bytemuck::cast_slice(&log)));
                return Err(DeviceError::Driver(format!("cannot compile kernel {name}: {error}: {log}")));
            }
            let mut byte_count = 0;
            sys::nvrtcGetCUBINSize(handle, &mut byte_count).result()?;
            let mut code = vec![0u8; byte_count];
            sys::nvrtcGetCUBIN(handle, code.as_mut_ptr().cast()).result()?;
            Ok(code)
        };
        let code = compile();
        result::destroy_program(handle)?;
        code
    }
}
