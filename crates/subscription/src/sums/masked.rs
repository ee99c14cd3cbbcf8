//! Sums of rows on any processor: every row is added, under a mask of all ones or all zeros.

use lantern_protocol::answer::SLOTS;

use super::Subsets;

/// So much of each slot's sum stays in registers while every row is added.
type Strip = [u64; 8];

pub(crate) struct Rows {
    /// Every row's first strip, then every row's second, and so on.
    strips: Vec<[Strip; 8]>,
    /// Of eight rows each.
    groups: usize,
}

impl Rows {
    pub fn new(rows: &[u8], row_bytes: usize) -> Self {
        let groups = rows.len().div_ceil(8 * row_bytes);
        let mut strips =
            vec![[Strip::default(); 8]; groups * row_bytes.div_ceil(size_of::<Strip>())];
        for (nth, row) in rows.chunks(row_bytes).enumerate() {
            for (strips, bytes) in strips
                .chunks_mut(groups)
                .zip(row.chunks(size_of::<Strip>()))
            {
                bytemuck::bytes_of_mut(&mut strips[nth / 8][nth % 8])[..bytes.len()]
                    .copy_from_slice(bytes);
            }
        }
        Self { strips, groups }
    }

    pub fn sum_bytes(&self) -> usize {
        self.strips.len() / self.groups * size_of::<Strip>()
    }

    pub fn add_up(&self, subsets: &Subsets, sums: &mut [u8]) {
        pulp::Arch::new().dispatch(Pass(self, subsets, sums));
    }
}

struct Pass<'a>(&'a Rows, &'a Subsets, &'a mut [u8]);

/// It is compiled for each width of vector, so all that it calls must be inlined.
impl pulp::WithSimd for Pass<'_> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: pulp::Simd>(self, simd: S) {
        let Self(rows, subsets, sums) = self;
        let mut masks = vec![[[0u64; 8]; SLOTS]; rows.groups];
        for (share, sums) in sums.chunks_mut(SLOTS * rows.sum_bytes()).enumerate() {
            for (masks, bits) in masks.iter_mut().zip(subsets) {
                for (masks, bits) in masks.iter_mut().zip(&bits[SLOTS * share..]) {
                    *masks =
                        std::array::from_fn(|row| (u64::from(*bits) >> row & 1).wrapping_neg());
                }
            }
            // Or the compiler might see that they are bits, and branch on them.
            let masks = std::hint::black_box(&masks);
            for (nth, strips) in rows.strips.chunks(rows.groups).enumerate() {
                let mut added = [Strip::default(); SLOTS];
                for (group, masks) in strips.iter().zip(masks) {
                    for (row, strip) in group.iter().enumerate() {
                        for (added, masks) in added.iter_mut().zip(masks) {
                            let (added, mask) =
                                (S::as_mut_simd_u64s(added).0, simd.splat_u64s(masks[row]));
                            for (added, words) in added.iter_mut().zip(S::as_simd_u64s(strip).0) {
                                *added = simd.xor_u64s(*added, simd.and_u64s(*words, mask));
                            }
                        }
                    }
                }
                for (sum, added) in sums.chunks_mut(rows.sum_bytes()).zip(added) {
                    sum.as_chunks_mut::<{ size_of::<Strip>() }>().0[nth] = bytemuck::cast(added);
                }
            }
        }
    }
}
