//! The reader, on the connections of web/line.js.

use std::io;

use lantern_phone::{Connection, Network, Piece, ReaderHalf, Request, Trouble};
use lantern_protocol::RelayEntry;
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(typescript_type = "{ dial(address: string | undefined): object }")]
    pub type Dialler;
    #[wasm_bindgen(method)]
    fn dial(this: &Dialler, address: Option<&str>) -> Line;

    type Line;
    #[wasm_bindgen(method)]
    fn get(this: &Line, path: &str);
    #[wasm_bindgen(method)]
    fn open(this: &Line, path: &str);
    #[wasm_bindgen(method)]
    fn send(this: &Line, bytes: Vec<u8>);
    #[wasm_bindgen(method)]
    fn take(this: &Line) -> Option<Part>;
    #[wasm_bindgen(method)]
    fn close(this: &Line);
    #[wasm_bindgen(method, getter = signsOfLife)]
    fn signs_of_life(this: &Line) -> f64;
    #[wasm_bindgen(method, getter = dateMs)]
    fn date_ms(this: &Line) -> Option<f64>;
    #[wasm_bindgen(method, getter = isDialling)]
    fn is_dialling(this: &Line) -> bool;

    /// One with none of these is the end of an answer.
    type Part;
    #[wasm_bindgen(method, getter)]
    fn bytes(this: &Part) -> Option<Vec<u8>>;
    #[wasm_bindgen(method, getter)]
    fn status(this: &Part) -> Option<u16>;
    #[wasm_bindgen(method, getter = retryAfterS)]
    fn retry_after_s(this: &Part) -> Option<u32>;
    #[wasm_bindgen(method, getter)]
    fn failure(this: &Part) -> Option<String>;
}

#[wasm_bindgen]
pub struct Reader {
    half: ReaderHalf,
    /// When to step again, unless a line has news before.
    #[wasm_bindgen(readonly, js_name = wakeMs)]
    pub wake_ms: f64,
}

struct Fetching(Line);

#[wasm_bindgen]
impl Reader {
    #[wasm_bindgen(constructor)]
    pub fn new(start: &[u8], dialler: Dialler, now_ms: f64) -> Self {
        let (network, rng) = (Box::new(dialler), Box::new(rand::rng()));
        Self {
            half: ReaderHalf::new(start, network, rng, now_ms as u64),
            wake_ms: now_ms,
        }
    }

    #[wasm_bindgen(js_name = handOver)]
    pub fn hand_over(&mut self, next: Self) {
        self.half.hand_over(next.half);
    }

    /// Returns any reports for the keeper.
    pub fn step(&mut self, now_ms: f64) -> Option<Vec<u8>> {
        let (reports, wake_ms) = self.half.step(now_ms as u64);
        self.wake_ms = wake_ms as f64;
        reports
    }

    #[wasm_bindgen(getter = isLevel)]
    pub fn is_level(&self) -> bool {
        self.half.is_level()
    }

    #[wasm_bindgen(js_name = changeNetwork)]
    pub fn change_network(&mut self) {
        self.half.change_network();
    }
}

impl Network for Dialler {
    fn dial(&mut self, relay: Option<&RelayEntry>) -> Box<dyn Connection> {
        let address = relay.and_then(|it| it.web_address.as_deref());
        Box::new(Fetching(Dialler::dial(self, address)))
    }
}

impl Connection for Fetching {
    fn send(&mut self, request: Request<'_>) {
        match request {
            Request::Get(path) => self.0.get(path),
            Request::Subscription(bucket) => {
                self.0.open(&format!("/v1/buckets/{bucket}/subscription"))
            }
            Request::Frames(bytes) => {
                (bytes.chunks(Request::PIECE_BYTES)).for_each(|it| self.0.send(it.into()))
            }
            _ => unreachable!("a browser only gets and subscribes"),
        }
    }

    fn receive(&mut self) -> Result<Option<Piece>, Trouble> {
        let piece = |part: Part| match (part.bytes(), part.status(), part.failure()) {
            (Some(bytes), ..) => Ok(Piece::Bytes(bytes.into())),
            (_, Some(status), _) => {
                let retry_s = part.retry_after_s().map(u64::from);
                Ok(Piece::Refused(Trouble::of_status(status, retry_s)))
            }
            (.., Some(failure)) => Err(io::Error::other(failure).into()),
            _ => Ok(Piece::End),
        };
        self.0.take().map(piece).transpose()
    }

    fn signs_of_life(&self) -> u64 {
        self.0.signs_of_life() as u64
    }

    fn date_ms(&self) -> Option<u64> {
        self.0.date_ms().map(|ms| ms as u64)
    }

    /// A browser shows nothing of a look-up or a handshake, so all until the first answer counts as one.
    fn is_excused(&self) -> bool {
        self.0.is_dialling()
    }
}

impl Drop for Fetching {
    fn drop(&mut self) {
        self.0.close();
    }
}
