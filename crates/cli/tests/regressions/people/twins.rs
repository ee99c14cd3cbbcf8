//! Two like phones join and leave different organizers, and the network must not see which.

use std::net::TcpListener;
use std::sync::mpsc::{self, Receiver};
use std::thread;

use crate::federation_world::World;
use crate::support::socks;

/// A proxy's address, and whom each connection through it is for. The app's address is down.
fn tap(app_port: u16) -> (String, Receiver<&'static str>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, (tell, dialled)) = (listener.local_addr().unwrap(), mpsc::channel());
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let tell = tell.clone();
            let allows = move |port| {
                _ = tell.send(if port == app_port { "app" } else { "relay" });
                port != app_port
            };
            thread::spawn(move || socks::serve(client, allows));
        }
    });
    (address.to_string(), dialled)
}

#[test]
fn every_way_to_join_and_leave_dials_the_same_for_a_new_organizer_as_for_a_known_one() {
    let mut world = World::founded(4);
    world.kill("phone");
    let app = TcpListener::bind("127.0.0.1:0").unwrap();
    let app = app.local_addr().unwrap();
    let (proxy, dialled) = tap(app.port());
    world.ok(&format!("member --dir phone set --proxy {proxy}"));
    world.ok("org --dir bo init --name Bo --roster 50");
    world.change("add-organizer bo/request.json");
    world.start_agent("bo");
    let (link, folder) = (
        format!("http://{app}/#"),
        "--federation federation/directories ",
    );
    let forms = [&link, folder, &format!("{folder}{link}")];
    let ways = forms.map(|form| [(form, "--by-relay"), (form, "--by-hand")]);
    for (nth, (form, way)) in ways.into_iter().flatten().enumerate() {
        let [known, new] = [(0, "ana"), (1, "bo")].map(|(id, organizer)| {
            let twin = format!("{organizer}-{nth}");
            world.copy("phone", &twin);
            let printed = world.ok(&format!("org --dir {organizer} invite {twin}"));
            let code = (printed
                .split_whitespace()
                .find(|it| it.starts_with("lantern:")))
            .unwrap();
            let join = format!("join --someone-else {way} {form}{code}");
            [join, format!("leave {id} --enrolment 2")].map(|line| {
                let is_done = world
                    .run(&format!("member --dir {twin} {line}"))
                    .status
                    .success();
                let cannot_know = (form, way, organizer) == (&link, "--by-hand", "bo");
                assert_eq!(is_done, !cannot_know, "{line}");
                Vec::from_iter(dialled.try_iter())
            })
        });
        assert_eq!(known, new, "{way} {form}");
        assert_eq!(known.concat().is_empty(), way == "--by-hand");
    }
}

#[test]
fn a_join_or_leave_that_fails_changes_no_setting() {
    let mut world = World::founded(4);
    world.kill("phone");
    let invite = |name: &str| {
        let printed = world.ok(&format!("org --dir ana invite {name}"));
        let code = (printed.split_whitespace()).find(|it| it.starts_with("lantern:"));
        code.unwrap().to_owned()
    };
    let join = "member --dir phone join";
    world.ok(&format!(
        "{join} --someone-else --by-hand {}",
        invite("Eli")
    ));
    let phone = || lantern_phone::Phone::open(&world.path("phone")).unwrap();
    let before = phone().status().pace;
    for failing in [
        format!(
            "{join} --by-relay --whole-reads --same-as 9 {}",
            invite("Flo")
        ),
        "member --dir phone leave --by-relay 7".into(),
    ] {
        assert!(!world.run(&failing).status.success(), "{failing}");
        assert!(phone().is_by_hand() && phone().status().pace == before);
    }
}
