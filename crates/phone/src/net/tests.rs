//! The HTTP client against scripted servers.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::client::Client;
use super::endpoint::Endpoint;
use super::http::Http;
use crate::buffered::BufferedConnection;
use crate::error::Trouble;
use crate::transport::{Connection, Piece, Request};

const CHUNKED: &[u8] =
    b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhe\r\n3;x=y\r\nllo\r\n0\r\n\r\n";

/// A server that sends these parts, and then hangs up.
struct Scripted(Http, Vec<Vec<u8>>);

impl Connection for Scripted {
    fn send(&mut self, request: Request<'_>) {
        self.0.request(request, "cache", "");
    }

    fn receive(&mut self) -> Result<Option<Piece>, Trouble> {
        loop {
            match self.0.next()? {
                None if self.1.is_empty() => self.0.close(),
                None => self.0.input.extend(self.1.remove(0)),
                piece => return Ok(piece),
            }
        }
    }

    fn signs_of_life(&self) -> u64 {
        0
    }

    fn is_closing(&self) -> bool {
        self.0.is_closing()
    }

    fn date_ms(&self) -> Option<u64> {
        self.0.date_ms
    }
}

#[test]
fn a_date_bounds_the_phones_lead_however_long_the_answer_took() {
    let lead = |date: &str| {
        let parts = vec![format!("HTTP/1.1 200 OK\r\ndate: {date}\r\n\r\n").into()];
        let mut connection = BufferedConnection::new(Box::new(Scripted(Http::default(), parts)));
        connection.send(Request::Get("/"), 59_000);
        assert!(connection.body(100, 90_000).is_ready());
        connection.lead.map(|it| (it.least_ms, it.most_ms))
    };
    assert_eq!(lead("Thu, 01 Jan 1970 00:01:00 GMT"), Some((-2000, 30_000)));
    assert_eq!(lead("Wed, 31 Dec 1969 00:01:00 GMT"), None);
    assert_eq!(lead("soon"), None);
}

/// The body, and whether the connection could be used again. Neither may depend on how it is cut up.
fn receive(response: &[u8]) -> Result<(Vec<u8>, bool), Trouble> {
    let [whole, cut_up] = [response.len(), 1 + response.len() / 1000].map(|size| {
        let parts = response.chunks(size).map(Vec::from).collect();
        let mut connection = BufferedConnection::new(Box::new(Scripted(Http::default(), parts)));
        connection.send(Request::Get("/"), 0);
        match connection.body(100, 0) {
            std::task::Poll::Ready(body) => Ok((body?, connection.is_reusable())),
            std::task::Poll::Pending => unreachable!(),
        }
    });
    assert_eq!(whole.as_ref().ok(), cut_up.as_ref().ok());
    whole
}

#[test]
fn a_body_ends_where_its_length_its_last_chunk_or_its_connection_does() {
    let cases: [(&[u8], bool); 7] = [
        (b"HTTP/1.0 200 OK\r\nContent-Length: 5\r\n\r\nhello", false),
        (b"HTTP/1.1 200 OK\nContent-Length: 5\n\nhello", true),
        (b"HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello", true),
        (
            b"HTTP/1.1 200 OK\r\ncontent-length: 5\r\n\r\nhello, again",
            true,
        ),
        (
            b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\nConnection: close\r\n\r\nhello",
            false,
        ),
        (b"HTTP/1.1 200 OK\r\n\r\nhello", false),
        (CHUNKED, true),
    ];
    for (response, reusable) in cases {
        assert_eq!(receive(response).unwrap(), (b"hello".to_vec(), reusable));
    }
}

#[test]
fn refusals_cuts_and_oversized_answers_are_told_apart() {
    let busy = receive(b"HTTP/1.1 503 Busy\r\nRetry-After: 5\r\n\r\n");
    assert!(matches!(busy, Err(Trouble::Busy(wait)) if wait.as_secs() == 5));
    assert!(matches!(
        receive(b"HTTP/1.1 410 Gone\r\n\r\n"),
        Err(Trouble::Status(410))
    ));
    let cut = receive(b"HTTP/1.1 200 OK\r\ncontent-length: 5\r\n\r\nhe");
    assert!(matches!(cut, Err(Trouble::Unreachable(_))));
    let long_body = receive(&[b"HTTP/1.1 200 OK\r\n\r\n", &[0; 101][..]].concat());
    assert!(matches!(long_body, Err(Trouble::Malformed)));
    let long_header = [b"HTTP/1.1 200 OK\r\nx: ", &[b'x'; 40_000][..], b"\r\n\r\n"].concat();
    assert!(receive(&long_header).is_err());
}

#[test]
fn a_mutated_response_fails_or_yields_no_more_than_was_sent() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..1000 {
        let mut response = CHUNKED.to_vec();
        for _ in 0..rng.random_range(1..4) {
            response[rng.random_range(0..CHUNKED.len())] = rng.random();
        }
        assert!(
            receive(&response)
                .ok()
                .is_none_or(|(body, _)| body.len() < CHUNKED.len())
        );
    }
}

#[test]
fn a_request_is_made_again_if_a_cache_has_closed_the_kept_connection() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = Endpoint::cache(&format!("http://{}/", listener.local_addr().unwrap())).unwrap();
    let server = thread::spawn(move || {
        for mut socket in listener.incoming().take(2).map(Result::unwrap) {
            let mut lines = BufReader::new(&socket).lines();
            lines.find(|line| line.as_ref().unwrap().is_empty());
            socket.write_all(CHUNKED).unwrap();
        }
    });
    let mut client = Client::at(endpoint, Duration::from_secs(30));
    assert_eq!([(); 2].map(|()| client.get("/").unwrap()), ["hello"; 2]);
    server.join().unwrap();
}

#[test]
fn a_cache_is_a_scheme_a_host_and_a_path() {
    for url in [
        "https://cache.example",
        "http://[::1]:8080",
        "http://[::1]",
        "HTTP://a/b/",
    ] {
        assert!(Endpoint::cache(url).is_some(), "{url}");
    }
    for url in [
        "cache.example",
        "ftp://a",
        "http://a/b?c",
        "http://me@a",
        "http://a:b",
        "http://a\r\nx: y",
        "http://",
    ] {
        assert!(Endpoint::cache(url).is_none(), "{url}");
    }
}
