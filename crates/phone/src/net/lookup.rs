//! A [`Lookup`] on real sockets.

use std::time::Duration;

use lantern_protocol::{Directories, fresh};

use super::client::{Client, ClientError};
use super::control::Control;
use super::endpoint::Endpoint;
use crate::error::Error;
use crate::lookup::Lookup;

/// Nothing can stand in for the app's address, while another relay can for a slow one.
const APP_LIMIT: Duration = Duration::from_secs(30);
const RELAY_LIMIT: Duration = Duration::from_secs(5);

pub(crate) fn look_up(
    mut lookup: Lookup,
    app: &str,
    control: &Control,
) -> Result<Directories, Error> {
    let app = Endpoint::cache(app).ok_or(Error::NoDirectory)?;
    let mut app = Client::at(app, APP_LIMIT).under(control);
    while let Some(question) = lookup.question() {
        let answer = match question.relay {
            Some(relay) => (Client::new(relay, RELAY_LIMIT).under(control)).get(&question.path),
            None => app.get(&question.path),
        };
        let trouble = |(ClientError::Failed(it) | ClientError::Refused(it, _))| it;
        lookup.answer(answer.map_err(trouble), &mut fresh::rng());
    }
    lookup.finish()
}
