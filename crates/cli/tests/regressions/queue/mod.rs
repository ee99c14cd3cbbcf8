//! Requests that must not hold up or exhaust the agent.

use lantern_agent::http::ClientError;
use serde_json::{Value, json};

use crate::org_world::World;
use crate::support::kill;

#[test]
fn a_list_of_very_many_small_items_is_refused_whole() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let _: Value = client.post("people", &json!([{"id": "L"}])).unwrap();
    let refusal = |path: &str, body: Value| match client.post::<Value>(path, &body) {
        Err(ClientError::Problem(problem)) => Some(problem.status),
        outcome => outcome.map(|_| None).unwrap(),
    };
    for (count, expected) in [(2, None), (100_001, Some(422))] {
        let lists = [
            ("alerts/batch", json!(vec![json!({}); count])),
            ("replies", json!(vec![""; count])),
            ("invitations", json!({"ids": vec!["L"; count]})),
        ];
        for (path, body) in lists {
            assert_eq!(refusal(path, body), expected, "{path}");
        }
    }
    assert_eq!(refusal("alerts/batch", json!([{"txet": ""}])), Some(422));
    kill(agent);
}
