//! A replica's log and archive, in today's format and those of 0.2.0 and 0.3.0.
//!
//! Damage fails a checksum, and a replica must start on it. To reach the decoders, the input is also
//! given right checksums. No disk does that, so those files are only opened.
#![no_main]

use std::fs;

use lantern_fuzz::log::{FRAME_HEAD_BYTES, HEADER_BYTES, frame};
use lantern_fuzz::{FEDERATION, Splice, founded, splice, start_replica};
use lantern_protocol::{Bucket, Directories, PageNumber, Shard};

/// Page 0's pointer follows the header, and points just past itself.
fn segment(record: &[u8]) -> Vec<u8> {
    let header = b"LNTPGS\x01\xfe\0\0\0\0\0\0\0\0";
    let fields = [record.len() as u32, crc32fast::hash(record)].map(u32::to_le_bytes);
    [
        &header[..],
        &32u64.to_le_bytes(),
        fields.as_flattened(),
        record,
    ]
    .concat()
}

libfuzzer_sys::fuzz_target!(|input: (u8, Splice, Vec<Vec<u8>>, &[u8])| {
    let (folder, (kind, edit, updates, record)) = (founded(), input);
    let dir = folder.path().join("shard");
    let log = fs::read(dir.join("log")).unwrap();
    fs::write(dir.join("0.pages"), segment(record)).unwrap();
    if kind % 4 == 0 {
        fs::write(dir.join("log"), splice(&log, &edit)).unwrap();
        if let Ok(replica) = start_replica(&folder) {
            let _ = replica.archive().receipt(PageNumber(0));
            let _ = replica.archive().page(Bucket(0), PageNumber(0));
        }
        return;
    }
    // An empty log's first frame is the same in 0.3.0.
    let edited = splice(&log[HEADER_BYTES + FRAME_HEAD_BYTES..], &edit);
    let (header, first) = match kind % 4 {
        1 => (&b"LNTLOG\x01\xfe"[..], edit.2),
        2 => (&b"LNTLOG\x02\xfd"[..], edited),
        _ => (&log[..HEADER_BYTES], edited),
    };
    let frames = [first]
        .into_iter()
        .chain(updates)
        .flat_map(|body| frame(&body));
    fs::write(
        dir.join("log"),
        [header.into(), Vec::from_iter(frames)].concat(),
    )
    .unwrap();
    let directories = Directories::new(FEDERATION.directory.clone()).unwrap();
    let _ = lantern_replica::check_folder(&dir, &directories, Shard(0));
});
