//! What a server answers, as the phone's HTTP client reads it from a pinned connection on loopback.
#![no_main]

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener};
use std::sync::LazyLock;
use std::thread;
use std::time::Duration;

use lantern_fuzz::FEDERATION;
use lantern_link::Credentials;
use lantern_phone::Client;
use lantern_protocol::{Bucket, PageNumber};
use rustls::{ServerConnection, StreamOwned};

/// The input follows one of these, so that it need not find the headers by chance.
const OPENINGS: [&str; 6] = [
    "",
    "HTTP/1.1 200 OK\r\n",
    "HTTP/1.1 200 OK\r\n\r\n",
    "HTTP/1.1 200 OK\r\nContent-Length: ",
    "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n",
    "HTTP/1.1 503 Busy\r\nRetry-After: ",
];

static LISTENER: LazyLock<TcpListener> =
    LazyLock::new(|| TcpListener::bind("127.0.0.1:0").unwrap());

/// Sends `answer` whatever is asked, and then hangs up.
fn serve(answer: &[u8]) -> std::io::Result<()> {
    let config = Credentials::new(&FEDERATION.relays[0]).public_server();
    let (socket, _) = LISTENER.accept()?;
    socket.set_nodelay(true)?;
    let mut stream = StreamOwned::new(ServerConnection::new(config).unwrap(), socket);
    stream.write_all(answer)?;
    stream.conn.send_close_notify();
    stream.flush()?;
    stream.sock.shutdown(Shutdown::Write)?;
    stream.sock.read_to_end(&mut Vec::new()).map(drop)
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let [opening, request, rest @ ..] = data else {
        return;
    };
    let answer = [
        OPENINGS[usize::from(*opening) % OPENINGS.len()].as_bytes(),
        rest,
    ]
    .concat();
    let mut relay = FEDERATION.directory.relays[0].clone();
    relay.public_address = LISTENER.local_addr().unwrap().to_string();
    thread::scope(|scope| {
        scope.spawn(|| serve(&answer));
        let mut client = Client::new(&relay, Duration::from_secs(10));
        match request % 3 {
            0 => assert!(client.get("/").unwrap_or_default().len() <= rest.len()),
            1 => drop(client.head(Bucket(0))),
            _ => drop(client.pages(Bucket(0), PageNumber(0), 2)),
        }
    });
});
