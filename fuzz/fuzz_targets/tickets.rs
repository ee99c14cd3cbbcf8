//! Garbage tickets, as an opener ranks them.
#![no_main]

use lantern_protocol::TicketFormat;
use lantern_round::ticket::Shape;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    for format in [TicketFormat::Whole, TicketFormat::Ring] {
        let shape = Shape { format, slots: 20 };
        let tickets: Vec<&[u8]> = data.chunks_exact(shape.bytes()).collect();
        let ranks = shape.ranks(&tickets);
        assert!(ranks.iter().all(|&rank| rank as usize <= tickets.len()));
    }
});
