//! A parcel: a ticket, one column for each bucket of a batch and a MAC, sealed to the opener.

use bytes::Bytes;
use lantern_protocol::seal::{self, OpeningKey, SealingKey};
use lantern_protocol::{Batch, Directory, MacKey};
use subtle::ConstantTimeEq;

use crate::Duty;
use crate::ticket::Shape;

const MAC_BYTES: usize = 16;
const OVERHEAD_BYTES: usize = MAC_BYTES + seal::OVERHEAD_BYTES;

/// The size of every sealed parcel of the batch.
pub fn sealed_bytes(directory: &Directory, batch: Batch) -> usize {
    Shape::of(directory).bytes() + columns_bytes(directory, batch) + OVERHEAD_BYTES
}

fn columns_bytes(directory: &Directory, batch: Batch) -> usize {
    usize::from(batch.width) * usize::from(directory.settings.column_bytes)
}

/// A parcel's contents.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Parcel {
    pub ticket: Bytes,
    /// The columns, back to back, in order of bucket.
    pub columns: Bytes,
}

/// Seals and opens the parcels of one batch under one duty.
#[derive(Clone, Debug)]
pub struct Wrapper {
    context: Vec<u8>,
    key: SealingKey,
    shape: Shape,
    columns_bytes: usize,
}

impl Wrapper {
    pub fn new(directory: &Directory, duty: &Duty, batch: Batch) -> Self {
        let (shape, first) = (Shape::of(directory), batch.first.0.to_be_bytes());
        Self {
            context: [&duty.hash().0[..], &first, shape.marker()].concat(),
            key: duty.key,
            shape,
            columns_bytes: columns_bytes(directory, batch),
        }
    }

    /// Names this batch and duty. The batch's tickets are derived from it too.
    pub fn context(&self) -> &[u8] {
        &self.context
    }

    pub fn shape(&self) -> Shape {
        self.shape
    }

    /// The size of every sealed parcel of the batch.
    pub fn sealed_bytes(&self) -> usize {
        self.shape.bytes() + self.columns_bytes + OVERHEAD_BYTES
    }

    /// `None` if the opener's key is unusable, whatever the contents.
    ///
    /// # Panics
    /// If the ticket or the columns have the wrong size, which would show on the wire.
    pub fn seal(&self, mac_key: &MacKey, ticket: &[u8], columns: &[u8]) -> Option<Vec<u8>> {
        assert_eq!(ticket.len(), self.shape.bytes());
        assert_eq!(columns.len(), self.columns_bytes);
        let mac = mac_key.mac(&[&self.context, ticket, columns]);
        let plaintext = [ticket, columns, &mac[..MAC_BYTES]].concat();
        self.key.seal(&self.context, &plaintext)
    }

    /// `None` unless an organizer sealed it for this batch and duty.
    pub fn open(&self, key: &OpeningKey, mac_key: &MacKey, sealed: &[u8]) -> Option<Parcel> {
        if sealed.len() != self.sealed_bytes() {
            return None;
        }
        let mut rest = Bytes::from(key.open(&self.context, sealed)?);
        let ticket = rest.split_to(self.shape.bytes());
        let columns = rest.split_to(self.columns_bytes);
        let mac = mac_key.mac(&[&self.context, &ticket, &columns]);
        bool::from(mac[..MAC_BYTES].ct_eq(&rest)).then_some(Parcel { ticket, columns })
    }
}
