//! What a process has used, as the operating system counts it.

use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// User and system time since the process started.
    pub cpu_ms: u64,
    /// Resident memory now.
    pub memory_bytes: u64,
    /// To disks, since the process started.
    pub written_bytes: u64,
}

impl Usage {
    /// Zero for a process that has ended.
    pub fn of(pid: u32) -> Self {
        let pid = Pid::from_u32(pid);
        let wanted = ProcessRefreshKind::nothing().without_tasks();
        let wanted = wanted.with_cpu().with_memory().with_disk_usage();
        let Ok(mut system) = System::new() else {
            return Self::default();
        };
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), true, wanted);
        system
            .process(pid)
            .map_or_else(Self::default, |process| Self {
                cpu_ms: process.accumulated_cpu_time(),
                memory_bytes: process.memory(),
                written_bytes: process.disk_usage().total_written_bytes,
            })
    }
}
