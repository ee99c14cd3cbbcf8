//! The administrator's commands.

mod certificates;
mod clocks;
mod dead_successors;
mod false_calm;
mod light_reads;
mod repairs;
mod room;
mod steps;

use std::process::Output;

use crate::federation_world::World;

/// All that a command printed, whatever its exit code.
fn said(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into()
}

fn wait_until_stopped(world: &World) {
    world.wait_for("a stop", || {
        world.run("fed status --relays").status.code() == Some(3)
    });
}
