use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use socket2::{Domain, Socket, Type};

use super::lookup::Names;
use super::*;

const LONG: Duration = Duration::from_secs(600);

fn listener() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

/// A listener whose queue is full, so that the kernel drops what is sent to it.
fn black_hole() -> (impl Sized, SocketAddr) {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    let any_port: SocketAddr = "127.0.0.1:0".parse().unwrap();
    socket.bind(&any_port.into()).unwrap();
    socket.listen(0).unwrap();
    let address = socket.local_addr().unwrap().as_socket().unwrap();
    let filler = TcpStream::connect(address).unwrap();
    ((socket, filler), address)
}

/// What the blocking form and the other each connect to.
fn reached(names: &Arc<Names>, limit: Duration) -> [Result<SocketAddr, ErrorKind>; 2] {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    [
        blocking::direct(names, "relay:1", limit, &|| false).and_then(|socket| socket.peer_addr()),
        (runtime.block_on(nonblocking::direct(names, "relay:1", limit)))
            .and_then(|socket| socket.peer_addr()),
    ]
    .map(|outcome| outcome.map_err(|error| error.kind()))
}

#[test]
fn an_address_that_drops_packets_does_not_hold_up_the_next() {
    let ((_hole, dead), (_listener, live)) = (black_hole(), listener());
    let names = Names::new(move |_| Ok(vec![dead, dead, live]));
    assert_eq!(reached(&names, LONG), [Ok(live); 2]);
}

#[test]
fn a_name_with_only_dead_addresses_times_out() {
    let (_hole, dead) = black_hole();
    let names = Names::new(move |_| Ok(vec![dead]));
    let limit = Duration::from_millis(50);
    assert_eq!(reached(&names, limit), [Err(ErrorKind::TimedOut); 2]);
}

#[test]
fn a_slow_look_up_is_outside_the_limit_and_is_made_once() {
    let (_listener, live) = listener();
    let asked = Arc::new(AtomicUsize::new(0));
    let counter = asked.clone();
    let limit = Duration::from_millis(500);
    let names = Names::new(move |_| {
        counter.fetch_add(1, Ordering::Relaxed);
        thread::sleep(2 * limit);
        Ok(vec![live])
    });
    assert_eq!(reached(&names, limit), [Ok(live); 2]);
    assert_eq!(asked.load(Ordering::Relaxed), 1);
}

#[test]
fn families_take_turns() {
    let parse = |texts: [&str; 3]| texts.map(|text| text.parse().unwrap()).to_vec();
    let names = Names::new(move |_| Ok(parse(["[::1]:1", "[::1]:2", "127.0.0.1:3"])));
    let (done, answer) = mpsc::channel();
    names.look_up("relay:1", move |found| done.send(found).unwrap());
    let expected = parse(["[::1]:1", "127.0.0.1:3", "[::1]:2"]);
    assert_eq!(answer.recv().unwrap().unwrap(), expected);
}

#[test]
fn a_blocking_dial_can_be_stopped() {
    let (_hole, dead) = black_hole();
    let checks = AtomicUsize::new(0);
    let stopped = || checks.fetch_add(1, Ordering::Relaxed) > 2;
    let error = tcp_blocking(&dead.to_string(), None, LONG, stopped).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionAborted);
}

/// Answers each request with `status`, and then echoes the request.
fn socks_server(status: u8) -> Proxy {
    let (listener, address) = listener();
    let serve = move |mut socket: TcpStream| -> io::Result<()> {
        let mut request = [0; 512];
        socket.read_exact(&mut request[..3])?;
        socket.write_all(&[5, 0])?;
        let length = socket.read(&mut request)?;
        socket.write_all(&[5, status, 0, 1, 0, 0, 0, 0, 0, 0])?;
        socket.write_all(&request[..length])
    };
    thread::spawn(move || listener.incoming().take(2).try_for_each(|it| serve(it?)));
    format!("socks5://{address}").parse().unwrap()
}

fn through(proxy: &Proxy, target: &str) -> [io::Result<TcpStream>; 2] {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let nonblocking = runtime.block_on(async { tcp(target, Some(proxy), LONG).await?.into_std() });
    [
        tcp_blocking(target, Some(proxy), LONG, || false),
        nonblocking.inspect(|socket| socket.set_nonblocking(false).unwrap()),
    ]
}

#[test]
fn the_proxy_is_given_the_name() {
    for socket in through(&socks_server(0), "relay.invalid:7400") {
        let mut request = Vec::new();
        socket.unwrap().read_to_end(&mut request).unwrap();
        assert_eq!(request, b"\x05\x01\x00\x03\x0drelay.invalid\x1c\xe8");
    }
}

#[test]
fn a_proxy_that_refuses_or_is_down_is_not_gone_round() {
    let (relay, address) = listener();
    let down = listener().1.to_string().parse().unwrap();
    for proxy in [socks_server(2), down] {
        for outcome in through(&proxy, &address.to_string()) {
            assert!(outcome.unwrap_err().to_string().contains("the proxy"));
        }
    }
    relay.set_nonblocking(true).unwrap();
    assert_eq!(relay.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn proxies_are_parsed_and_their_passwords_never_printed() {
    for text in [
        "tor:9050",
        "socks5h://tor:9050/",
        "socks5://me:p@ss@tor:9050",
    ] {
        let proxy: Proxy = text.parse().unwrap();
        assert_eq!(format!("{proxy} {proxy:?}"), "tor:9050 Proxy(tor:9050)");
    }
    for text in [
        "",
        "tor",
        ":9050",
        "tor:0",
        "http://tor:9050",
        "me@tor:9050",
        "me:@tor:9050",
        ":secret@tor:9050",
    ] {
        assert_eq!(text.parse::<Proxy>(), Err(BadProxy), "{text}");
    }
}
