// The cached positions that one new row sees: the prefix, its ancestors and itself.

struct Path {
    // The path's length and then its rows, or 0 if the new rows form a chain.
    uint64_t address;
    uint prefix_length, visible_count;
};

Path select_path(uint64_t table, uint table_stride, uint prefix_length, uint row) {
    if (table == 0) return Path(table, prefix_length, prefix_length + row + 1);
    uint64_t address = table + 4 * row * table_stride;
    return Path(address, prefix_length, prefix_length + Words(address).values[0]);
}

uint get_visible_position(Path path, uint index) {
    if (path.address == 0 || index < path.prefix_length) return index;
    return path.prefix_length + Words(path.address).values[1 + index - path.prefix_length];
}
