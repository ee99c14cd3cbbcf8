//! The processor quota of Linux's control groups. The standard library reads it too, but rounds it to whole cores.

use std::fs::read_to_string;
use std::path::Path;

/// The least quota of this process's group and of those above it, in cores. `root` is that of the file system.
pub fn cores(root: &Path) -> Option<f64> {
    let groups = read_to_string(root.join("proc/self/cgroup")).ok()?;
    let mounts = root.join("sys/fs/cgroup");
    let quotas = groups.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let has_cpu = controllers.is_empty() || controllers.split(',').any(|it| it == "cpu");
        let mount = has_cpu.then(|| mounts.join(controllers))?;
        // A container may have its own group at the mount's root, under whatever name it is given here.
        let folders = Path::new(group).ancestors().map(|it| mount.join(it));
        folders.filter_map(|it| of_group(&it)).reduce(f64::min)
    });
    quotas.reduce(f64::min)
}

/// A group with no quota has `max` in version 2, and -1 in version 1.
fn of_group(folder: &Path) -> Option<f64> {
    let read = |name| read_to_string(folder.join(name)).ok();
    let first_version = || Some(read("cpu.cfs_quota_us")? + " " + &read("cpu.cfs_period_us")?);
    let text = read("cpu.max").or_else(first_version)?;
    let mut numbers = text.split_whitespace().map(|it| it.parse::<u64>().ok());
    let (quota, period) = (numbers.next()??, numbers.next()??);
    (period > 0).then(|| quota as f64 / period as f64)
}

#[test]
fn the_least_quota_is_found_in_either_version_and_in_a_container() {
    let found = |groups: &str, files: &[(&str, &str)]| {
        let root = tempfile::tempdir().unwrap();
        let files = files
            .iter()
            .map(|it| (format!("sys/fs/cgroup/{}", it.0), it.1));
        for (path, text) in files.chain([("proc/self/cgroup".into(), groups)]) {
            let path = root.path().join(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        cores(root.path())
    };
    let nested = [
        ("a/cpu.max", "5000 100000\n"),
        ("a/b/cpu.max", "max 100000\n"),
        ("a/b/c/cpu.max", "50000 100000\n"),
    ];
    assert_eq!(found("0::/a/b/c\n", &nested), Some(0.05));
    assert_eq!(found("0::/d\n", &nested), None);
    for (quota, cores) in [("25000\n", Some(0.25)), ("-1\n", None)] {
        let files = [
            ("cpu,cpuacct/cpu.cfs_quota_us", quota),
            ("cpu,cpuacct/cpu.cfs_period_us", "100000\n"),
        ];
        assert_eq!(
            found("4:cpuset:/\n3:cpu,cpuacct:/docker/1f\n", &files),
            cores
        );
    }
}
