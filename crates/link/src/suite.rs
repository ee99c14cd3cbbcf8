//! The cipher suite of links: TLS 1.3's AES-128-GCM-SHA256, with AES-GCM-SIV (RFC 8452) for its cipher.
//!
//! TLS and QUIC count their nonces, so a machine that is resumed from a snapshot of its memory uses
//! some twice. With this cipher that shows only whether two packets are the same.
//! See journal/resumed-links.md.

use std::sync::LazyLock;

use aws_lc_rs::aead::{self, AES_128_GCM_SIV, Aad, LessSafeKey, UnboundKey};
use rustls::crypto::CipherSuiteCommon;
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter, MessageEncrypter,
    Nonce, OutboundOpaqueMessage, OutboundPlainMessage, PrefixedPayload, Tls13AeadAlgorithm,
    UnsupportedOperationError, make_tls13_aad,
};
use rustls::{
    CipherSuite, ConnectionTrafficSecrets, ContentType, Error, ProtocolVersion, Tls13CipherSuite,
    quic,
};

/// RFC 8446 leaves numbers from 0xff00 for private use.
const NUMBER: u16 = 0xff4c;
const TAG_BYTES: usize = 16;

pub(crate) static SUITE: LazyLock<Tls13CipherSuite> = LazyLock::new(|| Tls13CipherSuite {
    common: CipherSuiteCommon {
        suite: CipherSuite::from(NUMBER),
        ..standard().common
    },
    hkdf_provider: standard().hkdf_provider,
    aead_alg: &Siv,
    quic: Some(&Siv),
});

fn standard() -> &'static Tls13CipherSuite {
    TLS13_AES_128_GCM_SHA256.tls13().expect("it is of TLS 1.3")
}

struct Siv;

/// For one direction of one connection.
struct Key {
    key: LessSafeKey,
    iv: Iv,
}

impl Key {
    fn new(key: AeadKey, iv: Iv) -> Box<Self> {
        let key = UnboundKey::new(&AES_128_GCM_SIV, key.as_ref()).expect("it has the key's length");
        let key = LessSafeKey::new(key);
        Box::new(Self { key, iv })
    }

    fn nonce(&self, number: u64) -> aead::Nonce {
        aead::Nonce::assume_unique_for_key(Nonce::new(&self.iv, number).0)
    }

    fn seal(&self, number: u64, head: &[u8], body: &mut [u8]) -> Result<aead::Tag, Error> {
        let sealed =
            (self.key).seal_in_place_separate_tag(self.nonce(number), Aad::from(head), body);
        sealed.or(Err(Error::EncryptError))
    }

    fn open<'a>(&self, number: u64, head: &[u8], body: &'a mut [u8]) -> Result<&'a [u8], Error> {
        let opened = (self.key).open_in_place(self.nonce(number), Aad::from(head), body);
        Ok(opened.or(Err(Error::DecryptError))?)
    }
}

impl Tls13AeadAlgorithm for Siv {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        Key::new(key, iv)
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        Key::new(key, iv)
    }

    fn key_len(&self) -> usize {
        AES_128_GCM_SIV.key_len()
    }

    fn extract_keys(
        &self,
        _: AeadKey,
        _: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

impl MessageEncrypter for Key {
    fn encrypt(
        &mut self,
        message: OutboundPlainMessage<'_>,
        number: u64,
    ) -> Result<OutboundOpaqueMessage, Error> {
        let length = self.encrypted_payload_len(message.payload.len());
        let mut body = PrefixedPayload::with_capacity(length);
        body.extend_from_chunks(&message.payload);
        body.extend_from_slice(&message.typ.to_array());
        let tag = self.seal(number, &make_tls13_aad(length), body.as_mut())?;
        body.extend_from_slice(tag.as_ref());
        let (kind, version) = (ContentType::ApplicationData, ProtocolVersion::TLSv1_2);
        Ok(OutboundOpaqueMessage::new(kind, version, body))
    }

    /// One byte is the record's type.
    fn encrypted_payload_len(&self, length: usize) -> usize {
        length + 1 + TAG_BYTES
    }
}

impl MessageDecrypter for Key {
    fn decrypt<'a>(
        &mut self,
        mut message: InboundOpaqueMessage<'a>,
        number: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let head = make_tls13_aad(message.payload.len());
        let length = self.open(number, &head, &mut message.payload)?.len();
        message.payload.truncate(length);
        message.into_tls13_unpadded_message()
    }
}

impl quic::Algorithm for Siv {
    fn packet_key(&self, key: AeadKey, iv: Iv) -> Box<dyn quic::PacketKey> {
        Key::new(key, iv)
    }

    fn header_protection_key(&self, key: AeadKey) -> Box<dyn quic::HeaderProtectionKey> {
        let standard = standard().quic.expect("QUIC needs that suite");
        standard.header_protection_key(key)
    }

    fn aead_key_len(&self) -> usize {
        self.key_len()
    }
}

impl quic::PacketKey for Key {
    fn encrypt_in_place(
        &self,
        number: u64,
        head: &[u8],
        body: &mut [u8],
    ) -> Result<quic::Tag, Error> {
        Ok(self.seal(number, head, body)?.as_ref().into())
    }

    fn decrypt_in_place<'a>(
        &self,
        number: u64,
        head: &[u8],
        body: &'a mut [u8],
    ) -> Result<&'a [u8], Error> {
        self.open(number, head, body)
    }

    fn tag_len(&self) -> usize {
        TAG_BYTES
    }

    /// This and the next are AES-GCM's, from RFC 9001.
    fn confidentiality_limit(&self) -> u64 {
        1 << 23
    }

    fn integrity_limit(&self) -> u64 {
        1 << 52
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use rustls::Side;
    use rustls::crypto::tls13::OkmBlock;

    use super::*;

    /// Whether two seals under one nonce give away how their texts differ. Each comes from a key in
    /// the same state, as on a machine and its snapshot.
    pub fn shows_the_difference(seal: impl Fn([u8; 32]) -> Vec<u8>) -> bool {
        let (zeros, ones) = (seal([0; 32]), seal([0xff; 32]));
        let difference = Vec::from_iter(zeros.iter().zip(ones).map(|(a, b)| a ^ b));
        difference.windows(32).any(|it| it == [0xff; 32])
    }

    #[test]
    fn a_repeated_packet_number_shows_nothing_as_it_would_with_the_standard_suite() {
        let leaks = |suite: &'static Tls13CipherSuite| {
            shows_the_difference(|mut body| {
                let keys =
                    (suite.quic_suite().unwrap()).keys(b"id", Side::Client, quic::Version::V1);
                keys.local
                    .packet
                    .encrypt_in_place(5, b"head", &mut body)
                    .unwrap();
                body.into()
            })
        };
        assert!(leaks(standard()) && !leaks(&SUITE));
    }

    #[test]
    fn nor_does_a_repeated_record_number() {
        let leaks = |suite: &Tls13CipherSuite| {
            shows_the_difference(|body| {
                let secret = suite
                    .hkdf_provider
                    .expander_for_okm(&OkmBlock::new(&[7; 32]));
                let key = rustls::internal::derive_traffic_key(&*secret, suite.aead_alg);
                let message = OutboundPlainMessage {
                    typ: ContentType::ApplicationData,
                    version: ProtocolVersion::TLSv1_3,
                    payload: body[..].into(),
                };
                let mut encrypter = suite.aead_alg.encrypter(key, [1; 12].into());
                encrypter.encrypt(message, 5).unwrap().encode()
            })
        };
        assert!(leaks(standard()) && !leaks(&SUITE));
    }
}
