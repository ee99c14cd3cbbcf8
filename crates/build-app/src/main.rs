//! Builds the member's app into dist/app, with the `cargo` on the path.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use data_encoding::BASE64;
use serde_json::json;
use sha2::{Digest, Sha256};
use wasm_bindgen_cli_support::Bindgen;

const TARGET: &str = "wasm32-unknown-unknown";
const SERVICE_WORKER: &str = "service-worker.js";
/// It takes the place of that one, and imports it, while wake-ups are on.
const WAKE_WORKER: &str = "wake-worker.js";
/// The line of the first that is filled in. A browser takes up a new app when that file changes.
const UNBUILT: &str = r#"const BUILD = { version: "", files: { "": "" } };"#;

fn main() -> Result<()> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let root = root.canonicalize()?;
    let (built, out) = (root.join("target/app"), root.join("dist/app"));
    let mut cargo = Command::new("cargo");
    cargo.args(["build", "--locked", "--package", "lantern-app"]);
    cargo.args(["--profile", "dist", "--target", TARGET, "--target-dir"]);
    ensure!(
        cargo.arg(&built).current_dir(&root).status()?.success(),
        "the app did not compile; if the target is missing, run `rustup target add {TARGET}`"
    );
    if out.exists() {
        fs::remove_dir_all(&out)?;
    }
    let mut bindgen = Bindgen::new();
    bindgen.input_path(built.join(TARGET).join("dist/lantern_app.wasm"));
    bindgen.out_name("core").typescript(true).web(true)?;
    bindgen.remove_name_section(true).generate(&out)?;
    // The linter checks the scripts against these. Nobody serves them.
    let web = root.join("crates/app/web");
    fs::copy(out.join("core.d.ts"), web.join("core.d.ts"))?;
    for name in names(&out)?.iter().filter(|it| it.ends_with(".ts")) {
        fs::remove_file(out.join(name))?;
    }
    for name in names(&web)?.iter().filter(|it| !it.ends_with(".ts")) {
        fs::copy(web.join(name), out.join(name))?;
    }
    list_in_service_worker(&out)?;
    println!("The app is in {}.", out.display());
    Ok(())
}

fn list_in_service_worker(out: &Path) -> Result<()> {
    let (mut files, mut hash) = (BTreeMap::new(), Sha256::new());
    for name in names(out)? {
        let digest = Sha256::digest(fs::read(out.join(&name))?);
        hash.update(digest);
        files.insert(name, format!("sha256-{}", BASE64.encode(&digest)));
    }
    files.remove(SERVICE_WORKER);
    files.remove(WAKE_WORKER);
    let version = hex::encode(hash.finalize());
    // A browser may not look at what it imports.
    let waker = fs::read_to_string(out.join(WAKE_WORKER))?;
    fs::write(out.join(WAKE_WORKER), format!("{waker}// {version}\n"))?;
    let build = json!({ "version": version, "files": files });
    let script = fs::read_to_string(out.join(SERVICE_WORKER))?;
    ensure!(script.contains(UNBUILT), "{SERVICE_WORKER} lacks {UNBUILT}");
    let script = script.replace(UNBUILT, &format!("const BUILD = {build};"));
    Ok(fs::write(out.join(SERVICE_WORKER), script)?)
}

/// In order, without hidden files.
fn names(folder: &Path) -> Result<Vec<String>> {
    let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
    let names = folder.read_dir()?.map(|entry| entry.map(name));
    let mut names: Vec<_> = names.collect::<Result<_, _>>()?;
    names.retain(|name| !name.starts_with('.'));
    names.sort();
    Ok(names)
}
