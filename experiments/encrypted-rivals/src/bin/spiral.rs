//! Spiral on a city's page. Its items are whole polynomials, so each holds several rows.

use std::io::Cursor;

use encrypted_rivals::{CHANNELS, ROW_BYTES, median, print_ours, timed};
use spiral_rs::client::Client;
use spiral_rs::server::{load_db_from_seek, process_query};
use spiral_rs::util::params_from_json;

fn main() {
    let page = Vec::from_iter((0..CHANNELS * ROW_BYTES).map(|_| rand::random::<u8>()));
    print_ours(&page);
    // The other parameters are those of the crate's own tests.
    for (n, first_bits, second_bits) in [(1, 4, 2), (1, 5, 1), (2, 3, 1)] {
        let item_bytes = n * n * 2048;
        let params = params_from_json(&format!(
            r#"{{"n": {n}, "nu_1": {first_bits}, "nu_2": {second_bits}, "p": 256, "q2_bits": 20, "t_gsw": 8,
            "t_conv": 4, "t_exp_left": 8, "t_exp_right": 8, "instances": 1, "db_item_size": {item_bytes}}}"#
        ));
        let (rows_in_an_item, mut items) = (item_bytes / ROW_BYTES, Vec::new());
        for rows in page.chunks(rows_in_an_item * ROW_BYTES) {
            items.extend(rows);
            items.resize(items.len().next_multiple_of(item_bytes), 0);
        }
        assert!(items.len() <= item_bytes << (first_bits + second_bits));
        let (table, preparing) = timed(|| load_db_from_seek(&params, &mut Cursor::new(&items)));
        let mut client = Client::init(&params);
        let (keys, mut answering, mut bytes) = (client.generate_keys(), Vec::new(), (0, 0));
        for channel in (0..9).map(|_| rand::random_range(0..CHANNELS)) {
            let query = client.generate_query(channel / rows_in_an_item);
            let (answer, time) = timed(|| process_query(&params, &keys, &query, table.as_slice()));
            let row = &client.decode_response(&answer)[channel % rows_in_an_item * ROW_BYTES..];
            assert_eq!(row[..ROW_BYTES], page[channel * ROW_BYTES..][..ROW_BYTES]);
            bytes = (
                keys.serialize().len() + query.serialize().len(),
                answer.len(),
            );
            answering.push(time);
        }
        println!(
            "spiral, n = {n}, 2^{first_bits} by 2^{second_bits}: {preparing:.0} µs a page, {:.0} µs a slot, \
             {} bytes to ask, {} to answer",
            median(answering),
            bytes.0,
            bytes.1,
        );
    }
}
