//! A request that the agent does in slices is checked whole first.

use serde_json::{Value, json};

use crate::org_world::World;
use crate::support::kill;

#[test]
fn a_renewal_withdraws_no_slip_without_giving_one_that_works() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let ids = Vec::from_iter((0..250).map(|it| format!("m{it}")));
    let people = Vec::from_iter(ids.iter().map(|id| json!({"id": id})));
    client.post::<Value>("people", &people).unwrap();
    let (last, others) = ids.split_last().unwrap();
    let invite = |ids: &[String], renew: bool| {
        let slips = client.post::<Vec<Value>>("invitations", &json!({"ids": ids, "renew": renew}));
        Some(Vec::from_iter(
            slips.ok()?.iter().map(|it| it["invitation"].clone()),
        ))
    };
    let printed = invite(others, false).unwrap();
    let opt_out = json!({"ids": [last], "opted_out": true});
    client.post::<Value>("opt-outs", &opt_out).unwrap();
    for refused in [last, "nobody"] {
        assert_eq!(invite(&[others, &[refused.into()]].concat(), true), None);
        assert!(invite(others, false).unwrap() == printed, "{refused}");
    }

    let twice = [others, &others[..1]].concat();
    let renewed = invite(&twice, true).unwrap();
    assert!(renewed[0] != printed[0] && invite(&twice, false).unwrap() == renewed);
    let print: Value =
        (client.post("prints", &json!({"ids": ["m0", "m0"], "renew": true}))).unwrap();
    assert_eq!(
        print["slips"][0]["invitation"],
        invite(&ids[..1], false).unwrap()[0]
    );
    kill(agent);
}
