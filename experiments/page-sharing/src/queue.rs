//! The packer's arithmetic, with no cryptography.

use std::collections::VecDeque;

/// What is left of one alert in one bucket.
#[derive(Clone, Copy)]
pub struct Job {
    pub sent: u32,
    pub bytes: usize,
    pub records: usize,
    pub cut: bool,
}

#[derive(Default)]
pub struct Column {
    /// The send round and the count of the notifications that it completes.
    pub done: Vec<(u32, usize)>,
    pub empty_bytes: usize,
}

pub type Queue = VecDeque<Job>;

pub fn draft(queue: &mut Queue, width: usize) -> Column {
    let (mut room, mut slots) = (width - 8, (width - 46) / 34 + 2);
    let mut done = Vec::new();
    let line = queue.len().min(8);
    for index in 0..line {
        let job = &mut queue[index];
        let link = if job.cut { 16 } else { 0 };
        let Some(free) = room.checked_sub(6 + link).filter(|_| slots >= 2) else {
            continue;
        };
        if job.bytes + 66 <= free && slots >= 3 {
            let records = ((free - job.bytes - 32) / 34)
                .min(slots - 2)
                .min(job.records);
            (room, slots) = (free - job.bytes - 32 - 34 * records, slots - 2 - records);
            (job.bytes, job.cut, job.records) = (0, true, job.records - records);
            done.push((job.sent, records));
        } else if index == 0 || (index + 1 < line && !job.cut && room >= 48) {
            let bytes = job.bytes.min(free);
            (room, slots) = (free - bytes, slots - 2);
            (job.bytes, job.cut) = (job.bytes - bytes, true);
        }
    }
    for index in (0..line).rev() {
        if queue[index].records == 0 {
            queue.remove(index);
        }
    }
    Column {
        done,
        empty_bytes: room,
    }
}

impl Column {
    pub fn notifications(&self) -> usize {
        self.done.iter().map(|done| done.1).sum()
    }
}
