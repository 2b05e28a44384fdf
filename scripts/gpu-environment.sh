# shellcheck shell=bash
# Source this file to test the GPU backend without a GPU. It installs a software Vulkan driver that has cooperative
# matrices, and NVRTC, in $SHAPESHIFT_GPU_TOOLS or else .gpu-tools in the repository, and makes them loadable.

gpu_tools=${SHAPESHIFT_GPU_TOOLS:-$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)/.gpu-tools}
if [[ ! -d $gpu_tools/loaders ]]; then
    micromamba create --yes --quiet --prefix "$gpu_tools" --channel conda-forge \
        'mesa-lavapipe=26.2' libvulkan-loader 'cuda-nvrtc=13.0' >&2 || return
    # The environment's other libraries must not replace the system's.
    mkdir "$gpu_tools/loaders"
    ln -s "$gpu_tools"/lib/{libvulkan.so,libnvrtc}* "$gpu_tools/loaders"
fi
export VK_ADD_DRIVER_FILES=$gpu_tools/share/vulkan/icd.d
export LD_LIBRARY_PATH=${LD_LIBRARY_PATH:+$LD_LIBRARY_PATH:}$gpu_tools/loaders
# Without this variable, processes that start together race to create Mesa's default directory, and the losers crash.
export XDG_RUNTIME_DIR=${XDG_RUNTIME_DIR:-${TMPDIR:-/tmp}}
