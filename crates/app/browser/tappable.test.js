// What in an alert's text can be tapped, and where it leads.

import assert from "node:assert/strict";
import { test } from "node:test";
import { partsOf } from "../web/links.js";

/** @param {[string, ...string[]][]} cases a text, and all that it leads to */
function check(cases) {
  for (const [text, ...hrefs] of cases) {
    const parts = partsOf(text);
    assert.deepEqual([text, ...parts.flatMap((it) => it.href ?? [])], [text, ...hrefs]);
    assert.equal(parts.map((it) => it.text).join(""), text);
  }
}

test("a telephone number is dialled as it is written, without its neighbours", () =>
  check([
    ["Call (212) 555-0142.", "tel:2125550142"],
    ["Call 212.555.0142, or 555-0143", "tel:2125550142", "tel:5550143"],
    ["Tel:1-800-555-0142 24 hours a day", "tel:18005550142"],
    ["212-555-0142 212-555-0143", "tel:2125550142", "tel:2125550143"],
    ["(+1 212 555 0142)", "tel:+12125550142"],
    ["Ring +44 (0)20 7946 0018 24 hours a day", "tel:+442079460018"],
    ["Ring 020 7946 0018 or 07700 900123", "tel:02079460018", "tel:07700900123"],
    ["Ring (020 7946 0018)", "tel:02079460018"],
    ["Ring (020) 7946 0018", "tel:02079460018"],
    ["Llame al 612 345 678 o al +52 55 5555 0142.", "tel:612345678", "tel:+525555550142"],
    ["01 99 00 12 34", "tel:0199001234"],
    ["1. Call 911 (24 hours)\n2. Call 311\n3. Wait", "tel:911", "tel:311"],
    ["Call 311, o llame al 911", "tel:311", "tel:911"],
    ["اتصل على 212-555-0142", "tel:2125550142"],
  ]));

test("a short last group is left out if it gives the hours, and is never guessed at", () =>
  check([
    ["Llame al +34 600 123 456 24 horas", "tel:+34600123456"],
    ["Llame al 600 12 34 56 24h", "tel:600123456"],
    [
      "Ring 07700 900123 7 days a week, or +44 7700 900124 9am to 5pm",
      "tel:07700900123",
      "tel:+447700900124",
    ],
    ["+34 600 12 34 56 días laborables", "tel:+34600123456"],
    ["+49 30 2270 12"],
    ["Llame al 600 123 456 2 veces"],
  ]));

test("dates, amounts and codes are not numbers to dial", () =>
  check([
    ["On 2030-04-30 18:00, 04-30-2030 1800 or 01.02.2030 at 10.30-12.30"],
    ["$2125550142, 1,200,000, 120.000.000 or 120 000 000"],
    ["Flat 311, 10001-1234, 2026-2027, rooms 101-1100"],
    ["Case LT-2125550142, A2125550142 or 212555014233445566"],
    ["4111 1111 1111 1111"],
    ["Dial *21*2125550142# now"],
  ]));

test("a web address leads where it says, without the sentence's punctuation", () =>
  check([
    ["See https://example.org/a?b=1#c.", "https://example.org/a?b=1#c"],
    ["(www.example.org), HTTP://Example.org!", "https://www.example.org/", "http://example.org/"],
    ["(https://example.org/Rent_(law))", "https://example.org/Rent_(law)"],
    ["example.org/2125550142", "https://example.org/2125550142"],
    ["https://ex\u0430mple.org", "https://xn--exmple-4nf.org/"],
    ["https://example.org/\u202egpj.exe", "https://example.org/"],
  ]));

test("other schemes and disguised addresses stay text", () =>
  check([
    ["javascript:alert(1) data:text/html,x file:///etc/passwd intent://x.example/#Intent sms:1 tel:*21#"],
    ["https://bank.example@thief.example/ www.bank.example:x@thief.example"],
    ["ana@www.example.org, a.m./p.m., and/or, https://, www., http://[/"],
  ]));

test("a range is not a number to dial", () =>
  check([
    ["Rents of 950-1200 a month, or 950\u20131200"],
    ["Call 867-5309, or phone: 867-5310", "tel:8675309", "tel:8675310"],
  ]));

test("a number that was pasted with other spaces and dashes is dialled whole", () =>
  check([
    ["Call (718)\u00a0555-0142", "tel:7185550142"],
    ["718\u2011555\u20110142, 718\u2013555\u20130143", "tel:7185550142", "tel:7185550143"],
    ["+44\u202f20\u202f7946\u202f0018", "tel:+442079460018"],
    ["\u202a+1 (718) 555-0142\u202c", "tel:+17185550142"],
    ["电话：（718）555-0142。", "tel:7185550142"],
  ]));

test("no piece of a number is dialled, and no neighbour is joined to one", () =>
  check([
    ["(718)  555-0142"],
    ["718 - 555-0142"],
    ["(718)\n555-0142"],
    ["718\u200b555-0142"],
    ["+44 20 7946  0018"],
    ["+49 3022 7012 / 34"],
    ["+52  212 555 0142"],
    ["Call 911  555 0142"],
    ["Apt 12 212-555-0142", "tel:2125550142"],
    ["Apt 212 555-0142"],
    ["Door 12 212-555-0142"],
    ["Door 12 212 555 0142"],
    ["Llame al 91 123 45 67 2 veces"],
    ["By May 03 212-555-0142"],
    ["020 7946 0018\n020 7946 0019", "tel:02079460018", "tel:02079460019"],
  ]));

test("an address ends at a mark outside ASCII, and stays text if its end is in doubt", () =>
  check([
    ["投票: https://example.org/vote，周五截止。", "https://example.org/vote"],
    ["（https://example.org）、www.example.org👈 now", "https://example.org/", "https://www.example.org/"],
    ["https://example.org/vote،غدا", "https://example.org/vote"],
    ["https://example.org/?q=40°44′N https://example.org/form\u20112026"],
    ["https://tenants\u2011union.example/vote"],
    ["https://example.org/año", "https://example.org/a%C3%B1o"],
    ["https://example.org/vote周五截止 www.example.org请看"],
    ["https://example.org/vote—it closes, https://example.org/tenant’s-rights, https://example.org/1\u20132"],
  ]));

test("a number that is written in pairs does not take the next word's digits", () =>
  check([
    ["+34 612 34 56 78 10 minutes before"],
    ["01 99 00 12 34 10 minutes avant"],
    ["Ring 22 33 44 55 10 minutter"],
    ["+45 22 33 44 55 10 minutter"],
    ["+44 20 7946 0018 100 places are left"],
    ["Call 612345678 100 places are left"],
    ["+34 612 34 56 78, 10 minutes before", "tel:+34612345678"],
    ["+33 1 99 00 12 34 ou +90 532 123 45 67", "tel:+33199001234", "tel:+905321234567"],
    ["+44 (0)7700 900 123", "tel:+447700900123"],
  ]));

test("a long number that ends in pairs is dialled if its country or its sentence shows that it is whole", () =>
  check([
    ["Ruf +49 170 123 45 67 an", "tel:+491701234567"],
    ["+49 (0)170 123 45 67", "tel:+491701234567"],
    ["0532 123 45 67", "tel:05321234567"],
    ["Tel: 0532 123 45 67.\nYa da 0212 123 45 67!", "tel:05321234567", "tel:02121234567"],
    ["+49 170 123 45 67 10 Minuten vorher"],
    ["+49 30 123 45 67 10 Minuten vorher"],
    ["Ring 0532 123 45 10 minuter innan, eller 0532 123 45 10. maj"],
    ["Ring 0532 123 45 10, 11 eller 12 maj"],
    ["0532 123 45 67 10"],
  ]));
