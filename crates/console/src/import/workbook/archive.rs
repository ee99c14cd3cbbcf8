//! A workbook's zip file and the XML in it. Nothing is held whole, and every read has a bound.

use std::borrow::Cow;
use std::io::{BufReader, Cursor, Read, Take};
use std::str::FromStr;

use quick_xml::escape::resolve_xml_entity;
use quick_xml::events::{BytesStart, Event};
use quick_xml::{Reader, XmlVersion};
use zip::ZipArchive;

use super::book::damaged;
use crate::import::{Error, MAX_ROW_BYTES};

const MAX_UNPACKED_BYTES: u64 = 512 << 20;
/// A sheet is read up to three times. A file can name one part as many sheets.
const MAX_READ_BYTES: u64 = 3 * MAX_UNPACKED_BYTES;
const MAX_PARTS: usize = 10_000;
const MAX_DEPTH: usize = 64;
/// Excel's 32,767 characters.
const MAX_CELL_BYTES: usize = 128 << 10;
/// How each entry of a zip file's index begins.
const ENTRY_MARK: &[u8] = b"PK\x01\x02";

pub struct Archive<'a> {
    zip: ZipArchive<Cursor<&'a [u8]>>,
    read_bytes: u64,
}

pub enum Node<'a> {
    Open(Tag<'a>),
    /// With the element's name, less its namespace.
    Close(&'a str),
    Text(&'a str),
}

pub struct Tag<'a>(BytesStart<'a>);

/// What to do after a node.
#[derive(PartialEq)]
pub enum Next {
    Continue,
    /// Pass over the element that has just opened, to its end.
    Skip,
    Stop,
}

impl<'a> Archive<'a> {
    pub fn open(file: &'a [u8]) -> Result<Self, Error> {
        // The index is held whole, at several times its size in the file.
        if file.windows(4).filter(|it| *it == ENTRY_MARK).count() > MAX_PARTS {
            return Err(Error::TooLarge(format!("{MAX_PARTS} parts in a workbook")));
        }
        let zip = ZipArchive::new(Cursor::new(file)).map_err(damaged)?;
        if zip.decompressed_size() > Some(MAX_UNPACKED_BYTES.into()) {
            return Err(too_much_unpacked());
        }
        Ok(Self { zip, read_bytes: 0 })
    }

    pub fn has(&self, name: &str) -> bool {
        self.zip.index_for_name(name).is_some()
    }

    /// Gives `handle` each node of a part. An empty element opens and closes.
    pub fn walk(
        &mut self,
        name: &str,
        mut handle: impl FnMut(Node) -> Result<Next, Error>,
    ) -> Result<(), Error> {
        let part = self.zip.by_name(name).map_err(damaged)?;
        let size = part.size().min(MAX_UNPACKED_BYTES);
        let mut xml: Reader<Take<_>> = Reader::from_reader(BufReader::new(part).take(0));
        xml.config_mut().expand_empty_elements = true;
        let (mut buffer, mut depth, mut skipped_at) = (Vec::new(), 0, None);
        loop {
            buffer.clear();
            xml.get_mut().set_limit(MAX_ROW_BYTES as u64);
            let event = xml.read_event_into(&mut buffer);
            self.read_bytes += MAX_ROW_BYTES as u64 - xml.get_ref().limit();
            match () {
                () if xml.get_ref().limit() == 0 => return Err(cell_too_large()),
                () if xml.buffer_position() > size => return Err(damaged("a part is too long")),
                () if self.read_bytes > MAX_READ_BYTES => return Err(too_much_unpacked()),
                () if depth > MAX_DEPTH => return Err(damaged("it is nested too deeply")),
                () => {}
            }
            let event = event.map_err(damaged)?;
            match event {
                Event::Start(_) => depth += 1,
                Event::End(_) => depth -= 1,
                Event::Eof if depth == 0 => return Ok(()),
                Event::Eof => return Err(damaged("it is cut short")),
                _ => {}
            }
            if let Some(at) = skipped_at {
                skipped_at = skipped_at.filter(|_| depth >= at);
                continue;
            }
            match dispatch(event, &mut handle)? {
                Next::Continue => {}
                Next::Skip => skipped_at = Some(depth),
                Next::Stop => return Ok(()),
            }
        }
    }
}

fn dispatch(
    event: Event,
    handle: &mut impl FnMut(Node) -> Result<Next, Error>,
) -> Result<Next, Error> {
    match event {
        Event::Start(tag) => handle(Node::Open(Tag(tag))),
        Event::End(tag) => handle(Node::Close(tag.local_name().as_ref())),
        Event::Text(text) => handle(Node::Text(&text.xml10_content())),
        Event::CData(text) => handle(Node::Text(&text.xml10_content())),
        Event::GeneralRef(name) => match name.resolve_char_ref().map_err(damaged)? {
            Some(character) => handle(Node::Text(character.encode_utf8(&mut [0; 4]))),
            None => {
                let text = resolve_xml_entity(&name).ok_or_else(|| damaged("an unknown entity"))?;
                handle(Node::Text(text))
            }
        },
        _ => Ok(Next::Continue),
    }
}

impl Tag<'_> {
    /// Less its namespace, as are the names of attributes.
    pub fn name(&self) -> &str {
        self.0.local_name().into_inner()
    }

    pub fn attributes(&self) -> impl Iterator<Item = Result<(&str, Cow<'_, str>), Error>> {
        let mut attributes = self.0.attributes();
        // Looking for a repeated name takes time that grows as the square of their number.
        attributes.with_checks(false);
        attributes.map(|attribute| {
            let attribute = attribute.map_err(damaged)?;
            let value = attribute.normalized_value(XmlVersion::Implicit1_0);
            Ok((
                attribute.key.local_name().into_inner(),
                value.map_err(damaged)?,
            ))
        })
    }

    pub fn get(&self, name: &str) -> Result<Option<Cow<'_, str>>, Error> {
        let is_other = |it: &Result<(&str, _), _>| it.as_ref().is_ok_and(|it| it.0 != name);
        let found = self.attributes().find(|it| !is_other(it));
        Ok(found.transpose()?.map(|it| it.1))
    }

    /// Empty if there is no such attribute, and cut to what a name can need.
    pub fn label(&self, name: &str) -> Result<String, Error> {
        Ok(format!("{:.256}", self.get(name)?.unwrap_or_default()))
    }

    pub fn number<T: FromStr>(&self, name: &str) -> Result<Option<T>, Error> {
        self.get(name)?.map(|it| parse(name, &it)).transpose()
    }

    pub fn is(&self, name: &str, values: &[&str]) -> Result<bool, Error> {
        Ok(self.get(name)?.is_some_and(|it| values.contains(&&*it)))
    }
}

pub fn parse<T: FromStr>(name: &str, value: &str) -> Result<T, Error> {
    (value.parse()).map_err(|_| damaged(format_args!("{name} is not a number")))
}

/// Adds to a cell's text, which can come in any number of pieces.
pub fn append(cell: &mut String, text: &str) -> Result<(), Error> {
    if cell.len() + text.len() > MAX_CELL_BYTES {
        return Err(cell_too_large());
    }
    cell.push_str(text);
    Ok(())
}

fn cell_too_large() -> Error {
    Error::TooLarge(format!("{} KiB in a cell", MAX_CELL_BYTES >> 10))
}

fn too_much_unpacked() -> Error {
    Error::TooLarge(format!("{} MiB unpacked", MAX_UNPACKED_BYTES >> 20))
}
