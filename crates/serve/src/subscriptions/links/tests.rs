use std::ops::Range;

use lantern_local_federation::founding;
use lantern_protocol::{Bucket, Directories, PageNumber, Settings};

use super::*;
use crate::shared::Shared;
use crate::{Source, Unavailable};

/// A relay before its first page. It is at the whole pace, so it dials no other front.
struct Alone(Arc<Directories>);

impl Source for Alone {
    fn directories(&self) -> Arc<Directories> {
        self.0.clone()
    }

    fn accept_directory(&self, _: Bytes) -> Result<(), String> {
        Ok(())
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }

    fn pages(&self, _: Bucket) -> Result<Range<u64>, Unavailable> {
        Ok(0..0)
    }

    fn is_current(&self, _: Bucket) -> bool {
        true
    }

    fn read(&self, _: Bucket, _: PageNumber) -> io::Result<Bytes> {
        Err(io::ErrorKind::NotFound.into())
    }
}

/// Waits for one that is not `ended`.
async fn own_link(desk: &Desk, ended: Option<&Arc<Outbox>>) -> Arc<Outbox> {
    loop {
        let link = desk.front(|front, _| front.links.get(&desk.me).cloned());
        if let Some(link) = link.filter(|it| ended.is_none_or(|ended| !Arc::ptr_eq(it, ended)))
            && desk.partner(|partner, _| partner.links.contains_key(&desk.me))
        {
            return link;
        }
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn a_relays_link_to_itself_is_made_again_when_it_ends() {
    let addresses = vec![("unused:1".to_owned(), "unused:2".to_owned()); 2];
    let local = founding::local(
        Settings::sized_for(2, 1),
        &addresses,
        &[1],
        &mut rand::rng(),
    );
    let local = local.unwrap();
    let source = Alone(Directories::new(local.directory).unwrap().into());
    let shared = Arc::new(Shared::new(Arc::new(source), None, (1024, 1)));
    let desk = Arc::new(Desk::new(shared, (RelayId(0), &local.relays[0]), 10));
    tokio::spawn(keep(desk.clone()));
    let first = own_link(&desk, None).await;
    first.close();
    let second = timeout(Duration::from_secs(60), own_link(&desk, Some(&first)));
    second.await.expect("the link is made again");
}
