//! Rotary position embedding in the half-split convention of Hugging Face's Llama: element `i` of a head is rotated
//! with element `i + head_width / 2`.

use crate::vector::{Vector, dispatch_vector, for_each_vector};

/// The cosines and sines of a list of positions.
pub struct RopeTable {
    head_width: usize,
    /// For each position, `head_width / 2` cosines and then as many sines.
    values: Vec<f32>,
}

impl RopeTable {
    /// `frequencies` has one entry for each pair of a head's elements. Angles are rounded to f32, as in `transformers`.
    pub fn new(positions: impl IntoIterator<Item = usize>, frequencies: &[f32]) -> Self {
        let mut values = Vec::new();
        for position in positions {
            values.extend(frequencies.iter().map(|frequency| libm::cosf(position as f32 * frequency)));
            values.extend(frequencies.iter().map(|frequency| libm::sinf(position as f32 * frequency)));
        }
        Self { head_width: 2 * frequencies.len(), values }
    }

    /// Rotates each head in `rows`. Row `i` takes the table's position `i` modulo the table's length.
    pub fn rotate_rows(&self, rows: &mut [f32], row_width: usize) {
        self.rotate_with_sign(rows, row_width, 1.0);
    }

    /// Applies the inverse of [`Self::rotate_rows`], which is also its gradient.
    pub fn unrotate_rows(&self, rows: &mut [f32], row_width: usize) {
        self.rotate_with_sign(rows, row_width, -1.0);
    }

    /// Returns the cosines and sines of `position_count` positions, from index `first_position` on.
    pub fn get_entries(&self, first_position: usize, position_count: usize) -> &[f32] {
        &self.values[first_position * self.head_width..][..position_count * self.head_width]
    }

    fn rotate_with_sign(&self, rows: &mut [f32], row_width: usize, sign: f32) {
        let half_width = self.head_width / 2;
        dispatch_vector!(V => {
            for (row, entry) in rows.chunks_exact_mut(row_width).zip(self.values.chunks_exact(self.head_width).cycle()) {
                let (cosines, sines) = entry.split_at(half_width);
                for_each_vector!(lanes in half_width => {
                    let (cosine, sine) = (V::load(&cosines[lanes()]), V::load(&sines[lanes()]) * V::splat(sign));
                    for head in row.chunks_exact_mut(self.head_width) {
                        let (low, high) = head.split_at_mut(half_width);
                        let (low_value, high_value) = (V::load(&low[lanes()]), V::load(&high[lanes()]));
                        (low_value * cosine - high_value * sine).store(&mut low[lanes()]);
                        (high_value * cosine + low_value * sine).store(&mut high[lanes()]);
                    }
                });
            }
        });
    }
}
