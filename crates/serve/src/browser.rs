//! What a browser needs beyond a phone: leave to read another site's answers, and WebSocket in place
//! of a connection that has left HTTP.

mod overhead;

use std::io;

use futures_util::{SinkExt, StreamExt};
use hyper::HeaderMap;
use hyper::header::{HeaderValue, ORIGIN, SEC_WEBSOCKET_KEY};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::derive_accept_key;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};

use crate::shared::OWN_BYTES;
use overhead::{Counted, Overhead};

/// Everything here is public, so any site may read it. A browser that guesses a type holds a feed's start back.
const HEADERS: [(&str, &str); 3] = [
    ("access-control-allow-origin", "*"),
    ("access-control-expose-headers", "*"),
    ("x-content-type-options", "nosniff"),
];
const BUFFER_BYTES: usize = 4096;

/// What an answer adds for the client that asked. A phone would pay for headers that it does not need.
#[derive(Clone, Copy)]
pub(crate) struct Extras(&'static [(&'static str, &'static str)]);

/// A request to go on as a WebSocket.
pub(crate) struct WebSocket {
    accept_key: String,
    message_bytes: usize,
}

impl Extras {
    pub fn for_request(headers: &HeaderMap) -> Self {
        Self(if headers.contains_key(ORIGIN) {
            &HEADERS
        } else {
            &[]
        })
    }

    pub fn add_to(self, headers: &mut HeaderMap) {
        for (name, value) in self.0 {
            headers.insert(*name, HeaderValue::from_static(value));
        }
    }

    pub fn lines(self) -> String {
        String::from_iter(
            self.0
                .iter()
                .flat_map(|(name, value)| [*name, ": ", value, "\r\n"]),
        )
    }
}

impl WebSocket {
    pub fn asked_by(headers: &HeaderMap) -> Option<Self> {
        let accept_key = derive_accept_key(headers.get(SEC_WEBSOCKET_KEY)?.as_bytes());
        Some(Self {
            accept_key,
            message_bytes: OWN_BYTES,
        })
    }

    /// Lets the client's messages be at least this long.
    pub fn taking(mut self, message_bytes: usize) -> Self {
        self.message_bytes = self.message_bytes.max(message_bytes);
        self
    }

    /// Gives `talk` a stream of bytes, which binary messages carry each way. Their bounds mean nothing.
    pub async fn carry<F: Future<Output = ()>>(
        self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        talk: impl FnOnce(DuplexStream) -> F,
    ) -> io::Result<()> {
        let head = format!(
            "HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: websocket\r\n\
             sec-websocket-accept: {}\r\n\r\n",
            self.accept_key
        );
        stream.write_all(head.as_bytes()).await?;
        stream.flush().await?;
        // The most is also what the pongs of a client that never reads can take.
        let config = WebSocketConfig::default()
            .read_buffer_size(BUFFER_BYTES)
            .write_buffer_size(0)
            .max_write_buffer_size(OWN_BYTES)
            .max_frame_size(Some(self.message_bytes))
            .max_message_size(Some(self.message_bytes));
        let overhead = Overhead::new(self.message_bytes + 3 * BUFFER_BYTES);
        let (reading, writing) = tokio::io::split(stream);
        let stream = tokio::io::join(Counted(reading, &overhead), writing);
        let socket = WebSocketStream::from_raw_socket(stream, Role::Server, Some(config)).await;
        let (mut sink, mut messages) = socket.split();
        let (inner, outer) = tokio::io::duplex(BUFFER_BYTES);
        let (mut said, mut heard) = tokio::io::split(outer);
        let inward = async {
            while let Some(Ok(message)) = messages.next().await
                && overhead.handle_message(&message).is_ok()
            {
                if let Message::Binary(bytes) = message
                    && heard.write_all(&bytes).await.is_err()
                {
                    // `talk` has ended, and its last words may still be going out.
                    std::future::pending::<()>().await;
                }
            }
        };
        let outward = async move {
            let mut bytes = vec![0; BUFFER_BYTES];
            while let count @ 1.. = said.read(&mut bytes).await? {
                let message = Message::binary(bytes[..count].to_vec());
                sink.send(message).await.map_err(io::Error::other)?;
            }
            sink.close().await.map_err(io::Error::other)
        };
        let talk = async {
            talk(inner).await;
            std::future::pending().await
        };
        tokio::select! {
            () = inward => Ok(()),
            ended = outward => ended,
            never = talk => never,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A client's frame, under a mask of zeros.
    fn frame(first_byte: u8, payload: &[u8]) -> Vec<u8> {
        [
            &[first_byte, 0x80 | payload.len() as u8, 0, 0, 0, 0],
            payload,
        ]
        .concat()
    }

    /// The bytes that a relay reads of `sent`, and those that it passes on.
    async fn taken(sent: &[u8]) -> (usize, usize) {
        let socket = WebSocket {
            accept_key: String::new(),
            message_bytes: OWN_BYTES,
        };
        let (mut unread, mut heard) = (sent, Vec::new());
        let stream = tokio::io::join(&mut unread, tokio::io::sink());
        let kept = &mut heard;
        let talk = |mut it: DuplexStream| async move { _ = it.read_to_end(kept).await };
        _ = socket.carry(stream, talk).await;
        (sent.len() - unread.len(), heard.len())
    }

    #[tokio::test]
    async fn a_flood_of_frames_that_carry_no_request_ends_the_connection() {
        let [ping, pong, text, empty, unfinished, fragment] = [0x89, 0x8a, 0x81, 0x82, 2, 0];
        let floods = [ping, pong, text, empty].map(|it| (it, it));
        for (first, rest) in floods.into_iter().chain([(unfinished, fragment)]) {
            let sent = [frame(first, &[]), frame(rest, &[]).repeat(100_000)].concat();
            let read = taken(&sent).await.0;
            assert!(read < 3 * OWN_BYTES, "{read} bytes of {rest:#x}");
        }
    }

    #[tokio::test]
    async fn any_number_of_short_requests_and_a_few_pings_are_taken() {
        let sent = [
            frame(0x89, &[]).repeat(5),
            frame(0x82, &[1, 0]).repeat(50_000),
        ]
        .concat();
        let (read, heard) = taken(&sent).await;
        assert_eq!(read, sent.len());
        assert!(heard >= 100_000 - BUFFER_BYTES);
    }
}
