//! One client with many connections to every relay, all from one address, as greedy as it can be.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use lantern_phone::{Connection, Control, EventLoop, Network, Piece, Request, Sockets};
use lantern_protocol::{Directory, RelayEntry};

use crate::network::GREEDY;

const LOOK_FOR_STOP: Duration = Duration::from_millis(50);

/// Half of the connections hold a feed, and half pull pages without a pause. One that fails is not
/// made again. Returns the bytes that it got, once told to stop.
pub fn run(directory: &Directory, each: usize, stop: &AtomicBool) -> io::Result<u64> {
    let (mut events, control) = (EventLoop::new()?, Control::default());
    let paths = |relay: &RelayEntry| {
        let held = directory.shards_held_by(relay.id);
        let buckets = Vec::from_iter(held.flat_map(|it| directory.settings.buckets_of(it)));
        let routes = ["feed", "pages?from=0"].into_iter().cycle();
        let path = |(bucket, route)| format!("/v1/buckets/{bucket}/{route}");
        buckets.into_iter().cycle().zip(routes).take(each).map(path)
    };
    let mut connections: Vec<(Box<dyn Connection>, String)> = Vec::new();
    for relay in &directory.relays {
        for path in paths(relay) {
            let sockets = Sockets::new(&events, connections.len(), &control);
            let mut connection = sockets.with_loopback_source(GREEDY).dial(Some(relay));
            connection.send(Request::Get(&path));
            connections.push((connection, path));
        }
    }
    let mut ready = Vec::from_iter(0..connections.len());
    while !stop.load(SeqCst) {
        for index in ready {
            let (connection, path) = &mut connections[index];
            while let Ok(Some(piece)) = connection.receive() {
                if matches!(piece, Piece::End) && !connection.is_closing() {
                    connection.send(Request::Get(path));
                } else if matches!(piece, Piece::End) {
                    break;
                }
            }
        }
        ready = events.wait(LOOK_FOR_STOP)?;
    }
    Ok(control.received_bytes())
}
