//! One version of the directory, in the form that its reader can use.

use bytes::Bytes;
use lantern_feed::Refusal;

use crate::shared::Shared;

/// Its file, or its changes if they can be had and the reader gives the newest format that is `readable`.
pub(crate) fn body(shared: &Shared, version: u32, readable: Option<u64>) -> Result<Bytes, Refusal> {
    let directories = shared.cache.source.directories();
    let directory = (directories.version(version)).ok_or(Refusal::NotFound("no such version"))?;
    if readable.is_some_and(|it| it < directory.settings.record_format as u64) {
        return Err(Refusal::LaterFormat);
    }
    if let Some(run) = readable.and_then(|_| directories.run_from(version)) {
        return Ok(shared.reserve(run.len())?.holding(run.to_vec()));
    }
    let latest = directories.latest();
    match version == latest.version {
        true => Ok(latest.bytes().clone()),
        false => Ok((shared.reserve(latest.bytes().len())?).holding(directory.file().into())),
    }
}
