//! Asks and reads with secrets that Valgrind takes for uninitialized, so that it reports any branch or
//! address that depends on them. With an argument it also branches on the row, which must be reported.

use std::convert::Infallible;
use std::hint::black_box;

use lantern_encrypted_read::{PublicHalves, Secret, own_bytes, shared_bytes};
use rand_core::{TryCryptoRng, TryRng};

unsafe extern "C" {
    fn malloc(bytes: usize) -> *mut u8;
}

fn marked() -> u8 {
    unsafe { black_box(malloc(1)).read_volatile() }
}

struct Marked;

impl TryRng for Marked {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        unreachable!()
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        unreachable!()
    }

    fn try_fill_bytes(&mut self, out: &mut [u8]) -> Result<(), Infallible> {
        out.fill_with(marked);
        Ok(())
    }
}

impl TryCryptoRng for Marked {}

fn main() {
    for channels in [545, 2542] {
        let public = PublicHalves::new(&[1; 32], 2, &[3; 16], channels).unwrap();
        let (secret, question) = Secret::ask(&public, marked().into(), &mut Marked).unwrap();
        let row = secret
            .read(
                &[4; 32],
                615,
                &vec![7; shared_bytes(615)],
                &vec![9; own_bytes(615)],
            )
            .unwrap();
        if std::env::args().len() > 1 && row[0] == 0 {
            println!("the row starts with zero");
        }
        black_box((question, row));
    }
}
