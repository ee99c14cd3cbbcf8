//! A phone's coins, loaded so that a test need not wait a thousand pages for an audit.

use std::cell::RefCell;
use std::convert::Infallible;
use std::rc::Rc;

use rand::rngs::StdRng;
use rand::{Rng, TryRng};

use super::network::Wires;

pub struct Coins {
    pub fair: StdRng,
    /// If it is `Some`, the first long number from that time on is 0, and no other is nearly so small.
    pub audit_ms: Option<u64>,
    pub wires: Rc<RefCell<Wires>>,
}

impl TryRng for Coins {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(self.fair.next_u32())
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        let fair = self.fair.next_u64();
        Ok(match &mut self.audit_ms {
            None => fair,
            Some(at_ms) if self.wires.borrow().now_ms < *at_ms => fair.max(u64::MAX / 500),
            Some(at_ms) => {
                *at_ms = u64::MAX;
                0
            }
        })
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        self.fair.try_fill_bytes(bytes)
    }
}
