//! Compiles a kernel's GLSL source as CUDA C++, with NVRTC.

use std::ffi::{CStr, CString};

use cudarc::nvrtc::{result, sys};

use crate::DeviceError;
use crate::shaders::Program;

pub const ENTRY_POINT: &CStr = c"run_kernel";
const PRELUDE: &str = include_str!("../../shaders/cuda.cuh");

impl From<result::NvrtcError> for DeviceError {
    fn from(error: result::NvrtcError) -> Self {
        Self::Driver(error.to_string())
    }
}

/// Makes the source the body of a structure, whose base holds the push constants and whose fields are the variables
/// that GLSL keeps for each invocation.
fn translate_source(program: &Program) -> String {
    let (_, element_type, constants) = program.get_key(false);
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
    let extension = if program.uses_warpgroups { "#define WARPGROUPS\n" } else { "" };
    format!(
        "{extension}#define CUDA\n#define {type_name}\n#define WORKGROUP_SIZE {workgroup_size}u\n{PRELUDE}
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
