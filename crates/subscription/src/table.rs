//! A replica's side: one page, made ready to answer any number of shares.

use lantern_protocol::answer::{CHECK_BYTES, SLOTS, row_bytes};
use lantern_protocol::{BodyHash, Directory, Hash, Header, LayoutId, Page};
use zeroize::Zeroizing;

use crate::field;
use crate::share::{Binding, Share, vector_bytes, xor};
use crate::sums::{self, BATCH, Rows};
use crate::wipe::wiping_stack;

/// It takes about as much memory as its page.
pub struct Table {
    header: Header,
    body: BodyHash,
    binding: Binding,
    row_bytes: usize,
    rows: Rows,
    /// Each half of each channel's hash.
    hashes: [Vec<[u8; 8]>; 2],
}

impl Table {
    /// `None` unless it is a page of the light pace under `directory`. An answer stands for the replica's
    /// signature, so the page must be certified.
    pub fn of(page: &Page, directory: &Directory) -> Option<Self> {
        let (header, settings) = (page.header, &directory.settings);
        let (places, channels) = (page.places.as_ref()?, usize::from(settings.pace));
        let shape = (header.directory, page.column_bytes, page.columns().len());
        if shape != (directory.version, settings.column_bytes, channels) {
            return None;
        }
        let (layout, body) = (directory.layout_id()?, page.body_hash()?);
        let binding = Binding {
            head: header.placed_head(directory, channels, &body),
            layout,
            number: header.number,
        };
        let row_bytes = row_bytes(settings);
        let mut rows = Vec::with_capacity(channels * row_bytes);
        let mut hashes = [(); 2].map(|()| Vec::with_capacity(channels));
        for (channel, column) in page.columns().enumerate() {
            rows.extend_from_slice(column);
            rows.push(places.is_absent(channel).into());
            let hash = binding.row_hash(channel as u16, &rows[channel * row_bytes..]);
            (hashes.iter_mut().zip(hash)).for_each(|(all, half)| all.push(half.to_le_bytes()));
        }
        Some(Self {
            header,
            body,
            binding,
            row_bytes,
            rows: Rows::new(&rows, row_bytes),
            hashes,
        })
    }

    pub fn header(&self) -> &Header {
        &self.header
    }

    pub fn body_hash(&self) -> BodyHash {
        self.body
    }

    pub fn head(&self) -> Hash {
        self.binding.head
    }

    pub fn layout(&self) -> LayoutId {
        self.binding.layout
    }

    pub fn answer_bytes(&self) -> usize {
        SLOTS * self.row_bytes + CHECK_BYTES
    }

    /// Whether the share is for this page's bucket and layout.
    pub fn answers(&self, share: &Share) -> bool {
        (share.bucket, share.layout) == (self.header.bucket, self.binding.layout)
    }

    /// XORs each share's masked answer into its part of `out`. The time does not depend on what a share
    /// holds: replicas that know the other shares could tell her channel by it.
    ///
    /// # Panics
    /// Unless it [answers](Self::answers) every share, and `out` has an answer's length for each.
    pub fn add_answers(&self, shares: &[&Share], out: &mut [u8]) {
        wiping_stack(|| self.add_sums(shares, out));
    }

    fn add_sums(&self, shares: &[&Share], out: &mut [u8]) {
        assert!(shares.iter().all(|it| self.answers(it)));
        assert_eq!(out.len(), shares.len() * self.answer_bytes());
        let (channels, stride) = (self.hashes[0].len(), self.rows.sum_bytes());
        let mut words = Zeroizing::new(vec![0u64; vector_bytes(channels).div_ceil(8)]);
        let vector = &mut bytemuck::cast_slice_mut(&mut words)[..vector_bytes(channels)];
        let mut bits = Zeroizing::new(vec![[0; BATCH]; channels.div_ceil(8)]);
        let mut rows = Zeroizing::new(vec![0; BATCH * stride]);
        let batches = out.chunks_mut(BATCH / SLOTS * self.answer_bytes());
        for (shares, out) in shares.chunks(BATCH / SLOTS).zip(batches) {
            for (nth, answer) in out.chunks_mut(self.answer_bytes()).enumerate() {
                shares[nth].write_vector(vector);
                let (weights, slots) = vector.split_at(8 * channels);
                for (slot, bytes) in slots.chunks(bits.len()).enumerate() {
                    (bits.iter_mut().zip(bytes))
                        .for_each(|(all, it)| all[nth * SLOTS + slot] = *it);
                }
                let check = sums::products(weights.as_chunks().0, &self.hashes);
                let check = check.map(|sum| field::reduce(sum).to_le_bytes());
                xor(&mut answer[SLOTS * self.row_bytes..], check.as_flattened());
                shares[nth].add_mask(&self.binding, answer);
            }
            let rows = &mut rows[..shares.len() * SLOTS * stride];
            self.rows.add_up(&bits, rows);
            let answers = out.chunks_mut(self.answer_bytes());
            let slots = answers.flat_map(|it| it.chunks_mut(self.row_bytes).take(SLOTS));
            (slots.zip(rows.chunks(stride))).for_each(|(slot, row)| xor(slot, row));
        }
    }
}
