//! Phones that read lightly, beside real fronts and partners.

use lantern_testbed::shim::{Control, Shim};

use crate::federation_world::World;

const LIGHT: &str = "--buckets 1 --pace-for light --retention-days 7 --page-seconds 1";
const HOUR_S: i64 = 3600;

#[test]
fn one_relays_wrong_clock_cuts_off_no_light_reader_though_none_is_spare() {
    let mut world = World::founded_with(4, LIGHT);
    let shim = Shim::new(&world.path("shim"), 0, 0).unwrap();
    world.kill("r3");
    world.start_with("r3", "relay --dir r3 run", |it| shim.preload(it));
    world.wait_until_clean();
    world.kill("r2");
    for hours in [1, -24, 24] {
        shim.set(Control::ClockOffsetS, hours * HOUR_S).unwrap();
        world.deliver("ana", &format!("running{hours}"));
        world.kill("phone");
        world.start("phone", "member --dir phone run");
        world.deliver("ana", &format!("restarted{hours}"));
    }
}

#[test]
fn a_join_tells_her_the_terms_and_the_other_ways() {
    let world = World::founded_with(2, LIGHT);
    for (name, option) in [("m2", ""), ("m3", "--json")] {
        let printed = world.ok(&format!("org --dir ana invite {name}"));
        let mut words = printed.split_whitespace();
        let code = words.find(|word| word.starts_with("lantern:")).unwrap();
        let joined = world.run(&format!(
            "member --dir {name} join {option} --by-hand --federation federation/directories {code}"
        ));
        let told = String::from_utf8(joined.stderr).unwrap();
        assert!(joined.status.success(), "{told}");
        assert!(
            told.lines().next().unwrap().contains("they can withhold"),
            "{told}"
        );
        assert!(told.contains("If 2 of those act together"), "{told}");
        assert!(told.contains("agree whole-reads"), "{told}");
    }
}
