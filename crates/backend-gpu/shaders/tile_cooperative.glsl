// 16-bit tiles on Vulkan: cooperative matrices with f32 sums.

#define LeftTile coopmat<Element, gl_ScopeSubgroup, TILE_SIZE, TILE_SIZE, gl_MatrixUseA>
#define RightTile coopmat<Element, gl_ScopeSubgroup, TILE_SIZE, TILE_SIZE, gl_MatrixUseB>
#define SumTile coopmat<float, gl_ScopeSubgroup, TILE_SIZE, TILE_SIZE, gl_MatrixUseAccumulator>
#define RoundedTile coopmat<Element, gl_ScopeSubgroup, TILE_SIZE, TILE_SIZE, gl_MatrixUseAccumulator>
#define ROW_MAJOR gl_CooperativeMatrixLayoutRowMajor
#define GROUP_INDEX gl_SubgroupID
#define COMPONENT_COUNT SumTile(0).length()
#define COMPONENT(tile, index) tile[index]
#define LOAD_TILE(tile, offset, stride, is_transposed) { \
    if (is_transposed) coopMatLoad(tile, shared_vectors, offset, stride, gl_CooperativeMatrixLayoutColumnMajor); \
    else coopMatLoad(tile, shared_vectors, offset, stride, ROW_MAJOR); \
}
#define fill_tile SumTile
#define multiply_tiles coopMatMulAdd
#define share_sums(tile, offset, stride) coopMatStore(tile, shared_vectors, offset, stride, ROW_MAJOR)

// lavapipe's narrow subgroups run in lockstep, and it would take their control barrier for one of the whole workgroup.
void synchronize_group() {
    if (GROUP_SIZE <= 16) subgroupMemoryBarrierShared();
    else controlBarrier(gl_ScopeSubgroup, gl_ScopeSubgroup, gl_StorageSemanticsShared, gl_SemanticsAcquireRelease);
}

shared float shared_positions[TILE_SIZE * TILE_SIZE];
// The row-major position of each component, since the driver chooses which invocation holds it.
SumTile positions;

void initialize_tiles() {
    for (uint index = INVOCATION_INDEX; index < TILE_SIZE * TILE_SIZE; index += WORKGROUP_SIZE) {
        shared_positions[index] = float(index);
    }
    barrier();
    coopMatLoad(positions, shared_positions, 0, TILE_SIZE, ROW_MAJOR);
}

#define get_component_column(index) (uint(positions[index]) % TILE_SIZE)
#define get_component_row(index) (uint(positions[index]) / TILE_SIZE)

RoundedTile round_tile(SumTile tile) {
    UNROLL(index, COMPONENT_COUNT) tile[index] = round_element(tile[index]);
    return RoundedTile(tile);
}

// Rounds `tile` to the element type. The group must own the shared memory at `scratch_offset`.
LeftTile convert_to_left(SumTile tile, uint scratch_offset) {
    LeftTile left;
    coopMatStore(round_tile(tile), shared_vectors, scratch_offset, TILE_VECTOR_COUNT + 1, ROW_MAJOR);
    synchronize_group();
    LOAD_TILE(left, scratch_offset, TILE_VECTOR_COUNT + 1, false);
    synchronize_group();
    return left;
}

SumTile read_sums(uint64_t address, uint offset, uint stride) {
    Vectors vectors = Vectors(address);
    SumTile tile;
    coopMatLoad(tile, vectors.values, offset / 4, stride / 4, ROW_MAJOR);
    return tile;
}

void write_sums(SumTile tile, uint64_t address, uint offset, uint stride) {
    Vectors vectors = Vectors(address);
    coopMatStore(tile, vectors.values, offset / 4, stride / 4, ROW_MAJOR);
}

void write_tile(SumTile tile, uint64_t address, uint offset, uint stride) {
    Vectors vectors = Vectors(address);
    coopMatStore(round_tile(tile), vectors.values, offset / VECTOR_LENGTH, stride / VECTOR_LENGTH, ROW_MAJOR);
}
