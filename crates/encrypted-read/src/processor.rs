//! Which of a processor's vector instructions to use.

use pulp::Arch;

#[cfg(target_arch = "x86_64")]
use crate::products::limbs::Limbs;

/// Each gives the same bytes. Only tests and benchmarks need any but the default, which is the fastest.
#[derive(Clone, Copy, Debug)]
pub struct Processor {
    pub(crate) arch: Arch,
    #[cfg(target_arch = "x86_64")]
    pub(crate) limbs: Option<Limbs>,
}

impl Default for Processor {
    fn default() -> Self {
        Self {
            arch: Arch::new(),
            #[cfg(target_arch = "x86_64")]
            limbs: Limbs::new(),
        }
    }
}

impl Processor {
    pub(crate) fn has_limbs(self) -> bool {
        #[cfg(target_arch = "x86_64")]
        return self.limbs.is_some();
        #[cfg(not(target_arch = "x86_64"))]
        false
    }

    /// All that this machine has, with their names. The fastest is last.
    pub fn all() -> Vec<(&'static str, Self)> {
        let plain = |arch| Self {
            arch,
            #[cfg(target_arch = "x86_64")]
            limbs: None,
        };
        let all = [
            ("portable", Some(plain(Arch::Scalar))),
            #[cfg(target_arch = "x86_64")]
            ("AVX2", pulp::x86::V3::try_new().map(Arch::V3).map(plain)),
            #[cfg(target_arch = "x86_64")]
            ("AVX-512", pulp::x86::V4::try_new().map(Arch::V4).map(plain)),
            #[cfg(target_arch = "x86_64")]
            ("VNNI", Limbs::new().map(|_| Self::default())),
            #[cfg(target_arch = "aarch64")]
            (
                "Neon",
                pulp::aarch64::Neon::try_new().map(Arch::Neon).map(plain),
            ),
        ];
        (all.into_iter().filter_map(|(name, it)| Some((name, it?)))).collect()
    }
}
