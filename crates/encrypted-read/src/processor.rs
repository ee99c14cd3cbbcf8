//! Which of a processor's vector instructions to use.

use pulp::Arch;

/// Each gives the same bytes. Only tests and benchmarks need any but the default, which is the fastest.
#[derive(Clone, Copy, Debug, Default)]
pub struct Processor(pub(crate) Arch);

impl Processor {
    /// All that this machine has, with their names.
    pub fn all() -> Vec<(&'static str, Self)> {
        let all = [
            ("portable", Some(Arch::Scalar)),
            #[cfg(target_arch = "x86_64")]
            ("AVX2", pulp::x86::V3::try_new().map(Arch::V3)),
            #[cfg(target_arch = "x86_64")]
            ("AVX-512", pulp::x86::V4::try_new().map(Arch::V4)),
            #[cfg(target_arch = "aarch64")]
            ("Neon", pulp::aarch64::Neon::try_new().map(Arch::Neon)),
        ];
        all.into_iter()
            .filter_map(|(name, arch)| Some((name, Self(arch?))))
            .collect()
    }
}
