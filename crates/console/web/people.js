// The People screen: the list.

/** @import {Group, Listed, PeoplePage, Status} from "./api.js" */
import { get, Problem } from "./api.js";
import {
  $,
  act,
  coalesced,
  isolated,
  make,
  names,
  number,
  offer,
  own,
  people,
  remark,
  smallButton,
} from "./dom.js";
import { inviteEveryone, inviteOne, openReplies } from "./enrol.js";
import { openImport } from "./import.js";
import { openJoined } from "./joined.js";
import { openMailMerge } from "./mail-merge.js";
import { edit } from "./person.js";
import { addressTo } from "./send.js";

const PAGE = 50;
/** The most that the agent gives at once. */
const MOST_ROWS = 10_000;
/** @type {Record<string, Record<string, boolean>>} */
const FILTERS = {
  waiting: { enrolled: false, opted_out: false },
  not_invited: { enrolled: false, opted_out: false, invited: false },
  enrolled: { enrolled: true },
  opted_out: { opted_out: true },
};
const STANDINGS = {
  not_invited: ["Not invited", ""],
  invited: ["Invited", "waiting"],
  enrolled: ["Enrolled", "good"],
};
const [rows, more, filter] = [
  $("tbody", "people-rows"),
  $("button", "people-more"),
  $("form", "people-filter"),
];
const [search, group, enrolled] = [
  $("input", "search"),
  $("select", "people-group"),
  $("select", "people-enrolled"),
];
const notice = $("p", "people-notice");
/** @type {number | null} */
let next = null;
/** How many the filter leaves, once that is known. @type {number | null} */
let matching = null;
/** The filter that gave the rows. */
let listedWith = "";

/** @param {Listed} listed */
function phoneOf({ standing, has_invitation, opted_out, shares_phone_with }) {
  const [label, tone] = opted_out ? ["Opted out", "bad"] : STANDINGS[standing];
  const suffix = standing === "enrolled" && has_invitation ? ", new phone invited" : "";
  const phone = make(
    "div",
    { className: "standing" },
    make("span", { className: `tag ${tone}` }, label + suffix),
  );
  if (shares_phone_with.length > 0)
    phone.append(make("p", { className: "hint" }, `Shared with ${names(shares_phone_with)}`));
  return phone;
}

/** @param {Listed} listed */
function row(listed) {
  const { person, standing, opted_out } = listed;
  const [called, isEnrolled] = [person.name || person.id, standing === "enrolled"];
  const actions = [
    ...(isEnrolled ? [smallButton("Send", called, () => addressTo(listed))] : []),
    ...(opted_out ? [] : [smallButton(isEnrolled ? "New phone" : "Invite", called, () => inviteOne(listed))]),
    smallButton("Edit", called, () => edit(listed)),
  ];
  const tags = person.groups.map((it) => make("span", { className: "tag" }, own(it)));
  const cells = [
    own(person.name),
    own(person.id),
    make("div", { className: "chips" }, ...tags),
    phoneOf(listed),
    make("div", { className: "chips" }, ...actions),
  ];
  return make("tr", { id: listed.uid }, ...cells.map((cell) => make("td", {}, cell)));
}

const filtered = () => ({ search: search.value.trim(), group: group.value, ...FILTERS[enrolled.value] });

const asManyAsShown = () => Math.min(Math.ceil(rows.children.length / PAGE) * PAGE || PAGE, MOST_ROWS);

/** @param {number | null} from */
async function load(from) {
  const query = filtered();
  const limit = from === null && JSON.stringify(query) === listedWith ? asManyAsShown() : PAGE;
  /** @type {PeoplePage} */
  const page = await get("people", { ...query, from, limit });
  listedWith = JSON.stringify(query);
  if (from === null) {
    rows.replaceChildren();
    matching = query.search ? null : page.total;
  }
  rows.append(...page.people.map(row));
  next = page.next;
  if (next === null) matching = rows.children.length;
  showCount();
  if (matching === null) countMatches();
}

/** A long roster takes seconds to search to its end, so the first rows do not wait for that. */
const countMatches = coalesced(filter, async () => {
  const query = filtered();
  /** @type {PeoplePage} */
  const { found } = await get("people", { ...query, limit: 1, count: true });
  if (JSON.stringify(query) !== JSON.stringify(filtered())) return;
  matching = found;
  showCount();
});

function showCount() {
  const shown = rows.children.length;
  more.hidden = next === null || shown === matching;
  $("table", "people-table").hidden = shown === 0;
  let count = `Showing ${number(shown)}${matching === null ? ", and counting…" : ` of ${number(matching)}`}`;
  if (search.value.trim() && matching !== null)
    count = shown === matching ? `${number(shown)} found` : `${count} found`;
  if (!(search.value.trim() || group.value || enrolled.value) && shown === 0)
    count = "Nobody yet. Import a spreadsheet to begin.";
  $("p", "people-count").textContent = count;
}

async function showTotals() {
  /** @type {[Status, Group[], PeoplePage]} */
  const [status, all, out] = await Promise.all([
    get("status"),
    get("groups"),
    get("people", { opted_out: true, limit: 1 }),
  ]);
  const waiting = number(status.people - status.enrolled - out.total);
  const optedOut = out.total > 0 ? `, ${number(out.total)} opted out` : "";
  $("p", "people-summary").textContent =
    `${people(status.people)}: ${number(status.enrolled)} enrolled, ${waiting} not yet${optedOut}`;
  offer(group, [
    ["", "All groups"],
    ...all.map((it) => [it.name, `${isolated(it.name)} (${number(it.people)})`]),
  ]);
}

export const showPeople = coalesced(filter, async () => {
  await showTotals();
  await load(null);
  remark(filter, "");
});

/** @param {unknown} problem */
function unlessGone(problem) {
  if (!(problem instanceof Problem && problem.status === 404)) throw problem;
}

/** Members join and leave by themselves. Rows and buttons stay, since she may be about to press one. */
const showPhones = coalesced(filter, async () => {
  if (filter.closest("[hidden]")) return;
  await showTotals();
  /** @type {PeoplePage} */
  const page = await get("people", { ...filtered(), limit: asManyAsShown() });
  const fresh = new Map(page.people.map((it) => [it.uid, it]));
  for (const shown of [...rows.children]) {
    // A leaver no longer passes a filter such as "Enrolled".
    const listed =
      fresh.get(shown.id) ?? (await get(`people/${encodeURIComponent(shown.id)}`).catch(unlessGone));
    const removed = () =>
      make("div", { className: "standing" }, make("span", { className: "tag bad" }, "Removed"));
    shown.querySelector(".standing")?.replaceWith(listed ? phoneOf(listed) : removed());
  }
});

act($("button", "add-person"), () => edit());
act($("button", "open-import"), openImport);
act($("button", "open-joined"), openJoined);
act($("button", "open-replies"), openReplies);
act($("button", "invite-all"), () => inviteEveryone(filtered()));
act($("button", "invite-by-mail"), () => openMailMerge(filtered()));
act(more, () => load(next));
act(filter, showPeople);
filter.addEventListener("input", showPeople);
addEventListener("rosterchange", showPhones);
document.querySelector('nav a[href="#people"]')?.addEventListener("click", () => {
  if (location.hash === "#people") showPeople();
});
// A notice is about her last action, and goes with her next.
for (const kind of ["click", "input"])
  filter.closest("section")?.addEventListener(kind, () => notice.replaceChildren());
addEventListener("hashchange", () => notice.replaceChildren());
for (const dialog of ["person", "import", "invitations", "mail-merge", "joined", "replies"]) {
  $("dialog", dialog).addEventListener("close", showPeople);
}
