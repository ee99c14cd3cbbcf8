//! A relay's part in others' detours: passing them on, and taking those that end here.

use std::collections::HashMap;
use std::sync::Arc;

use tokio::io::{AsyncWriteExt, DuplexStream, copy_bidirectional};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use super::pipes::Pipes;
use super::routes::Routes;
use crate::endpoint::link::Link;
use crate::endpoint::links::Endpoint;
use crate::session::Traffic;
use crate::tls::Credentials;

/// For each link, so that a go-between who floods this relay locks out only its own callers.
const MOST_HANDSHAKES: usize = 256;

pub struct GoBetween {
    me: Credentials,
    routes: Arc<Routes>,
    arrived: mpsc::Sender<Link>,
    arrivals: mpsc::Receiver<Link>,
}

impl GoBetween {
    pub(in crate::endpoint) fn new(me: Credentials, routes: Arc<Routes>) -> Self {
        let (arrived, arrivals) = mpsc::channel(1);
        Self {
            me,
            routes,
            arrived,
            arrivals,
        }
    }

    /// Lets the peer of a link that has been admitted make one detour to each relay that this one has
    /// dialled. Call it after [`Link::carry`]. A link that is itself a detour carries none.
    pub fn serve(&self, link: &mut Link) {
        if link.go_between.is_some() {
            return;
        }
        let (me, routes, arrived) = (self.me.clone(), self.routes.clone(), self.arrived.clone());
        let (caller, is_relay) = (link.peer, link.sender.traffic() == Traffic::Relay);
        let (mut passing, mut handshakes) = (HashMap::new(), JoinSet::new());
        Pipes::on(link, move |target, mut near| {
            while handshakes.try_join_next().is_some() {}
            if target != me.identity().public_key() {
                if let Some(mut far) = routes.to(&target).and_then(|it| it.open(target)) {
                    let copy = async move { copy_bidirectional(&mut near, &mut far).await };
                    passing.insert(target, AbortOnDropHandle::new(tokio::spawn(copy)));
                }
            } else if is_relay && handshakes.len() < MOST_HANDSHAKES {
                let (me, arrived) = (me.clone(), arrived.clone());
                handshakes.spawn(async move {
                    let mut link = answer(&me, near).await.ok()?;
                    link.go_between = Some(caller);
                    arrived.send(link).await.ok()
                });
            }
        });
    }

    /// The next link that has come through another relay. The caller must look up [`Link::peer`] in the
    /// directory. Safe to cancel.
    pub async fn accept(&mut self) -> Link {
        self.arrivals.recv().await.expect("a sender is kept here")
    }
}

async fn answer(me: &Credentials, mut stream: DuplexStream) -> std::io::Result<Link> {
    stream.write_u8(0).await?;
    Link::accept(&Endpoint::without_udp(me), &me.mesh_server().into(), stream).await
}
