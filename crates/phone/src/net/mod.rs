//! Real sockets and the real clock.

mod client;
mod control;
mod http;
mod socket;
#[cfg(test)]
mod tests;

use std::io::{self, Read};

use lantern_protocol::light::Ask;
use lantern_protocol::{Bucket, Directories};

use crate::reader::{Deadline, Transport, relay_entry};
use crate::{Error, Source, Trouble};
pub use client::{Client, ClientError};
pub use control::Control;
use http::Connection;
use socket::Endpoint;

pub(crate) struct Network {
    control: Control,
    cache: Option<Endpoint>,
    deadline: Deadline,
    /// The one whose response is being read is last. A light reader has a second.
    connections: Vec<(Source, Connection)>,
}

impl Network {
    pub fn new(control: &Control, cache: Option<&str>) -> Result<Self, Error> {
        Ok(Self {
            control: control.clone(),
            cache: cache
                .map(|url| Endpoint::cache(url).ok_or(Error::BadCache))
                .transpose()?,
            deadline: Deadline::default(),
            connections: Vec::new(),
        })
    }

    /// The open connection to `source`, or a new one.
    fn take(&mut self, directories: &Directories, source: Source) -> io::Result<Connection> {
        self.connections
            .retain(|(_, connection)| connection.is_reusable());
        let mut connection = match self.connections.iter().position(|(to, _)| *to == source) {
            Some(index) => self.connections.remove(index).1,
            None => self.connect(directories, source)?,
        };
        self.connections
            .drain(..self.connections.len().saturating_sub(1));
        connection.set_deadline(self.deadline);
        Ok(connection)
    }

    fn connect(&self, directories: &Directories, source: Source) -> io::Result<Connection> {
        let endpoint = match source {
            Source::Cache => self.cache.clone(),
            Source::Relay(id) => relay_entry(directories, id).map(Endpoint::relay),
        };
        Connection::open(
            &endpoint.ok_or(io::ErrorKind::NotFound)?,
            &self.control,
            self.deadline,
        )
    }
}

impl Transport for Network {
    fn now_ms(&self) -> u64 {
        self.control.now_ms()
    }

    fn sleep_until(&mut self, at_ms: u64) -> bool {
        self.control.sleep_until(at_ms)
    }

    fn doze_until(&mut self, at_ms: u64) -> bool {
        self.hang_up();
        self.control.doze_until(at_ms)
    }

    fn set_deadline(&mut self, deadline: Deadline) {
        self.deadline = deadline;
    }

    fn heard_ms(&self) -> u64 {
        self.control.heard_ms()
    }

    fn request(
        &mut self,
        directories: &Directories,
        source: Source,
        path: &str,
    ) -> Result<(), Trouble> {
        self.connections
            .retain(|(to, connection)| *to != source || !connection.is_upgraded());
        let mut connection = self.take(directories, source)?;
        connection.send(path, None)?;
        connection.receive()?;
        self.connections.push((source, connection));
        Ok(())
    }

    fn exchange(
        &mut self,
        directories: &Directories,
        source: Source,
        bucket: Bucket,
        ask: &Ask,
    ) -> Result<(), Trouble> {
        let mut connection = self.take(directories, source)?;
        connection.exchange(bucket, ask)?;
        self.connections.push((source, connection));
        Ok(())
    }

    fn hang_up(&mut self) {
        self.connections.clear();
    }
}

impl Read for Network {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (_, connection) = self
            .connections
            .last_mut()
            .ok_or(io::ErrorKind::NotConnected)?;
        connection.set_deadline(self.deadline);
        connection.read(buffer)
    }
}
