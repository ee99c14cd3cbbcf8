//! What `fed status --serve` tells Prometheus.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use super::world::World;

fn scrape(world: &World) -> Option<String> {
    let log = fs::read_to_string(world.path("monitor.log")).ok()?;
    let address = log.split_once("http://")?.1.split_once("/metrics")?.0;
    let (mut socket, mut answer) = (TcpStream::connect(address).ok()?, String::new());
    let request = "GET /metrics HTTP/1.1\r\nhost: monitor\r\nconnection: close\r\n\r\n";
    socket.write_all(request.as_bytes()).ok()?;
    socket.read_to_string(&mut answer).ok()?;
    Some(answer)
}

fn wait_for_lines(world: &World, lines: &[&str]) {
    world.wait_for(&lines.join(", "), || {
        let text = scrape(world).unwrap_or_default();
        (lines.iter()).all(|it| text.contains(&format!("\nlantern_fed_{it}\n")))
    });
}

#[test]
fn the_metrics_show_a_shard_stop_and_go_on() {
    let mut world = World::founded_with(2, "--buckets 1");
    world.refused("fed status --serve nowhere", "invalid socket address");
    world.refused("fed status --serve 127.0.0.1:0 --every 0", "1..=60");
    world.refused(
        "fed --dir none status --serve 127.0.0.1:0",
        "lantern fed found",
    );

    world.start("monitor", "fed status --serve 127.0.0.1:0 --every 1");
    let well = [
        r#"shard_stopped{shard="0"} 0"#,
        r#"relay_up{relay="1"} 1"#,
        r#"organizer_can_send{organizer="0",name="Ana"} 1"#,
    ];
    wait_for_lines(&world, &well);

    world.kill("r1");
    let stopped = [
        r#"shard_stopped{shard="0"} 1"#,
        r#"relay_up{relay="1"} 0"#,
        "exit_code 3",
    ];
    wait_for_lines(&world, &stopped);

    world.start_relay(1);
    wait_for_lines(&world, &well);
}
