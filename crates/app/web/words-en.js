// Everything that the app says, in English. Names and times come ready to be put in.

/** @typedef {(first: string) => string} One @typedef {(first: string, second: string) => string} Two */

export const en = {
  otherLanguage: "Español",
  /** @type {One} */
  unnamed: (number) => `Member ${number}`,
  goBack: "Go back",
  you: "You",
  advanced: "Advanced",
  advancedHint: "Most people never need these.",

  starting: "Starting…",
  current: "Up to date",
  currentButBlocked: "Up to date, but someone is blocked",
  /** @type {One} */
  currentButFor: (people) => `Up to date, except for ${people}`,
  checking: "Checking for alerts…",
  checkingText: "There may be some that have not come yet.",
  joining: "Joining…",
  cutOff: "Cannot check for alerts",
  cutOffText: "You may be missing some. Your connection may be down, or Lantern's servers. It keeps trying.",
  tooOld: "Lantern must be updated",
  tooOldText: "No alert can reach you until then. Close all its tabs, and open it again.",
  none: "No alert can reach you",
  notAll: "Alerts may not reach you",
  /** @type {One} */
  asOf: (time) => `Last checked: ${time}.`,
  /** @type {One} */
  notFor: (people) => `Alerts may not reach ${people}`,
  keepOpen: "Keep Lantern open: no alert comes while it is closed or your phone sleeps.",
  notJoined: "This browser gets no alerts",
  notJoinedText:
    "Scan the slip from your organizer, or open her link. If you had joined here before, your keys and alerts have been erased: ask for a new invitation.",
  evicted: "The browser erased your keys and alerts",
  evictedText: "No alert can reach you here. Ask each organizer for a new invitation, and what she sent.",
  stopped: "Lantern is not running",
  stoppedText: "No alert can reach you until it is. Reload the page, or try another browser.",
  unfitBrowser: "It needs a recent browser, and an address that begins with https.",
  storeDamaged: "What this browser stored is damaged. Erase everything, and ask for a new invitation.",
  storeNewer: "Another version of Lantern wrote what is stored. Close all its tabs, and open it again.",
  cannotStore: "The browser cannot store anything more. Make room on this device.",
  fork: "Lantern's servers disagree about what was sent. Tell your organizer.",
  overflowed: "More came at once than this device could take. It is reading that again.",
  missed: "You were away for longer than alerts are kept. Ask your organizers what they sent.",
  damaged: "Part of what was stored was damaged. Ask your organizers about earlier alerts.",
  wrongClock: "This device's clock is wrong. Lantern goes by its servers' time.",
  /** @type {One} */
  youBlocked: (name) => `You have blocked ${name}.`,
  /** @type {Two} */
  hasBlocked: (name, person) => `${person} has blocked ${name}.`,
  nobody: "You have blocked or left every organizer.",
  /** @type {One} */
  waiting: (name) => `Alerts from ${name} begin once they have added this phone.`,
  /** @type {One} */
  notAdded: (name) =>
    `Joining ${name} has not worked yet. The invitation may have been used or withdrawn. Ask whether they have your code, or for a new invitation.`,
  /** @type {One} */
  inDoubt: (name) =>
    `It is not certain that ${name} still sends to this phone. If this lasts, ask for a new invitation.`,
  /** @type {One} */
  unenrolled: (name) => `No longer enrolled: ${name} does not send to this phone. Ask for a new invitation.`,
  /** @type {Two} */
  oneUnenrolled: (name, person) =>
    `${person}: no longer enrolled here with ${name}. Coming back takes a new invitation.`,
  /** @type {Two} */
  ended: (name, person) => `${person}: an enrolment with ${name} has ended.`,
  /** @type {One} */
  revoked: (name) => `${name} can no longer send alerts with Lantern.`,
  /** @type {One} */
  unreadable: (name) => `Wrong clocks erased today's key for ${name}. Ask for a new invitation.`,
  /** @type {Two} */
  off: (name, time) => `The computer of ${name} has been off since ${time}, so it can send nothing.`,
  computerOff: "An organizer's computer is off",
  /** @type {Two} */
  watchedOff: (name, time) =>
    `The computer of ${name} has been off since ${time}. Nothing goes out, even on a schedule, until Lantern is started and unlocked there.`,

  paceQuestion: "Lantern needs your answer",
  /** @type {One} */
  paceChanges: (time) =>
    `The way that alerts reach you changes on ${time}. From then on, they wait until you choose.`,
  /** @type {One} */
  paceChanged: (time) =>
    `The way that alerts reach you changed on ${time}. Since then, they wait until you choose.`,
  paceEnded: "Some earlier alerts wait until you choose how to get them.",
  paceNotice: "A change in how you get alerts",
  paceNoticeText: "You need do nothing. Other ways are in Settings, under Advanced.",
  ok: "OK",
  forEarlier: "For alerts from before the last change:",
  undecided: "No alerts until you answer",
  undecidedText: "Choose below. Alerts wait only for a limited time.",
  readingTitle: "How you get alerts",
  /** @type {One} */
  fromThen: (time) => `From ${time}:`,
  /** @type {(data: string, colluders: number, replicas: number, relays: number) => string} */
  lightTerms: (data, colluders, replicas, relays) =>
    `Lantern uses about ${data} of data a day. Of its ${relays} servers, ${replicas} bring you alerts. If ${colluders} of those act together, they can learn which organizers you follow.`,
  /** @type {One} */
  wholeTerms: (data) =>
    `Lantern uses about ${data} of data a day, even with no alerts. That way none of its servers can learn which organizers you follow.`,
  /** @type {One} */
  encryptedTerms: (data) =>
    `Lantern uses about ${data} of data a day. None of its servers can learn which organizers you follow, even together. Two of them bring you alerts, and if both cheat, they can keep one from you.`,
  choices: {
    encrypted_reads: "Download privately",
    light_reads: "Download little",
    whole_reads: "Download everything",
    whole_pace: "Download everything",
  },

  pasteTitle: "Have an invitation?",
  pasteLabel: "Paste its link or code",
  goOn: "Continue",
  checkingInvitation: "Checking the invitation…",
  cannotJoin: "This invitation cannot be used",
  /** @type {One} */
  joinTitle: (name) => `Get alerts from ${name}?`,
  /** @type {One} */
  joinText: (federation) => `This organizer is part of ${federation}.`,
  join: "Join",
  whoIsIt: "This phone has joined that organizer before. Whom is this invitation for?",
  /** @type {One} */
  joinAs: (person) => `Join as ${person}`,
  /** @type {One} */
  joinAsUnnamed: (person) => `Join as the person who joined here before (${person})`,
  /** @type {One} */
  joiningUnblocks: (person) => `${person} has blocked this organizer. Joining as that person ends the block.`,
  joinAsOther: "Join as someone else",
  notNow: "Not now",
  tryAgain: "Try again",
  repliesTitle: "Almost there",
  byHand: "I will carry my codes to the organizer myself",
  byHandTitle: "Joining and leaving in person",
  byHandText:
    "When you join or leave, Lantern sends the organizer a code. Its servers then see that this phone joined or left someone, though not whom. If you carry the code, they see nothing of it.",
  codeIfAsked: "You need this code only if the organizer asks for it.",
  /** @type {One} */
  posting: (name) => `Telling ${name}. Keep Lantern open and online.`,
  /** @type {One} */
  posted: (name) => `Sent. ${name} gets it within about a minute, if her computer is on.`,
  replyPosted: "If this stays for long, ask her. The invitation may have been used or withdrawn.",
  notPosted: "Lantern could not tell the organizer.",
  /** @type {One} */
  giveReply: (name) => `Give this code to ${name}. Alerts come once it is accepted.`,
  putAside: "I do not need this",
  copy: "Copy",
  copied: "Copied",
  share: "Share",
  badCode: "The link or code is incomplete, or is not an invitation. Scan or copy it again.",
  newerCode: "It needs a newer Lantern. Close all its tabs, and open the link again.",
  otherFederation: "It is for another group's Lantern. Open its own link, or use another browser.",
  unknownOrganizer: "Lantern does not know this organizer, or could not reach its servers.",
  spentInvitation: "It was used before you left, and works only once. Ask the organizer for a new one.",
  joinedAlready: "This phone has joined with this invitation already",
  usedHere: "This invitation works only once, so ask the organizer for a new one",
  termsChanged: "The terms have changed since you may have read them. Read them, and choose again.",
  noDirectory: "Lantern could not check it from this address. Check your connection and the link.",
  notStored: "The browser could not store that. Make room on this device before you close Lantern.",
  interrupted: "Lantern restarted meanwhile. Look whether it was done, and try again if not.",
  /** @type {One} */
  failed: (cause) => `That did not work: ${cause}`,

  notificationsOff: "Notifications are off",
  permitText: "Without them, you see an alert only when you look at this page.",
  denied: "This browser does not allow them. Look in its settings for this site.",
  noWorker: "They are not set up yet. If this lasts, reload the page while you are online.",
  cannotNotify:
    "This browser cannot show notifications, so open the link in your usual one. On an iPhone, add Lantern to the Home Screen, and paste the link there.",
  permit: "Turn on notifications",

  alerts: "Alerts",
  noAlerts: "No alerts yet. New ones will show here.",
  /** @type {One} */
  newAlerts: (titles) => `New: ${titles}`,
  new: "New",
  /** @type {One} */
  unreadCount: (count) => `(${count} unread)`,
  markRead: "Mark as read",
  markAllRead: "Mark all as read",
  readAllTitle: "Mark all alerts as read?",
  /** @type {One} */
  urgentAmong: (count) => `Urgent alerts that are still unread: ${count}.`,
  readWhoseTitle: "Mark whose alerts as read?",
  /** @type {Two} */
  readAllOf: (person, count) => `Mark all for ${person} (${count})`,
  seeUrgent: "Read it ›",
  /** @type {One} */
  seeUrgentOf: (count) => `${count} urgent unread · Read it ›`,
  /** @type {One} */
  showMore: (count) => `Show more (${count} left)`,
  /** @type {One} */
  openTitle: (host) => `Open ${host}?`,
  openText: "This leaves Lantern. That site, and whoever sent the link, may see that you opened it.",
  open: "Open",
  /** @type {One} */
  blockedAlerts: (count) => `Blocked alerts (${count})`,
  blockedHint: "These came during a block, so you were not notified.",
  eviction: "Eviction",
  safety: "Safety",
  vote: "Vote",
  urgent: "Urgent",
  correction: "Correction",
  correctedLater: "Corrected later",
  expired: "Expired",
  originalMissing: "It corrects an alert that is not on this phone, and no other.",
  originalMayFollow: "It corrects an alert that may still come.",
  /** @type {One} */
  correctsAlertOf: (time) => `It corrects the alert of ${time}.`,
  /** @type {One} */
  for: (person) => `For: ${person}.`,
  passedOn: "Passed on",
  /** @type {(organizer: string, writer: string) => string} */
  saysItIsFrom: (organizer, writer) =>
    `${organizer} says that it is from ${writer}. This phone cannot check that.`,
  unlistedWriter: "someone whom the federation does not list",
  /** @type {One} */
  alsoFrom: (names) => `Also came from ${names}`,
  /** @type {(organizer: string, time: string) => string} */
  verifiedPassing: (organizer, time) => `Verified that ${organizer} passed it on · Sent ${time}`,
  /** @type {One} */
  verified: (time) => `Verified · Sent ${time}`,
  /** @type {One} */
  wentOut: (time) => `Went out ${time}`,
  /** @type {One} */
  expiresAt: (time) => `Expires ${time}`,
  /** @type {One} */
  expiredAt: (time) => `Expired ${time}`,
  delete: "Delete",
  deleteTitle: "Delete this alert?",
  /** @type {One} */
  deleteTitleFor: (person) => `Delete this alert for ${person}?`,
  deleteText: "Any that it corrects go with it. They cannot be brought back.",
  deleteAll: "Delete all alerts",
  deleteAllTitle: "Delete all alerts?",
  deleteAllText: "Blocked ones go too. They cannot be brought back. You stay enrolled.",
  deleteWhoseTitle: "Delete whose alerts?",
  deleteWhoseText: "All of that person's go, blocked ones too, and cannot be brought back. Nobody else's do.",
  /** @type {Two} */
  deleteAllOf: (person, count) => `Delete all for ${person} (${count})`,

  organizers: "Organizers",
  states: {
    waiting: "not yet enrolled",
    enrolled: "enrolled",
    unconfirmed: "not confirmed",
    unknown: "not known",
    removed: "no longer enrolled",
    replaced: "moved to a newer enrolment",
  },
  identify: "Who is this?",
  /** @type {One} */
  identifyTitle: (person) => `Who is ${person}?`,
  identifyText: "One person gets each alert once, and no warning about an old enrolment while another works.",
  /** @type {One} */
  sameAs: (person) => `The same person as ${person}`,
  someoneElse: "Someone else",
  block: "Block",
  /** @type {One} */
  blockTitle: (name) => `Block ${name}?`,
  /** @type {Two} */
  blockTitleFor: (name, person) => `Block ${name} for ${person}?`,
  blockText:
    "Until you unblock, these alerts go to Blocked alerts with no notification, even urgent ones. Corrections of alerts in your inbox still come. The organizer cannot tell.",
  othersStay: "Nothing changes for anyone else on this phone.",
  unblock: "Unblock",
  blocked: "Blocked. New alerts go silently to Blocked alerts, and the organizer cannot tell.",
  watchHeading: "For organizers",
  watchHint: "Lantern can warn you when an organizer's computer is off, since it can then send nothing.",
  watch: "Warn me if off",
  unwatch: "Stop warning me",
  /** @type {One} */
  watchTitle: (name) => `Be warned when the computer of ${name} is off?`,
  watchText:
    "One of Lantern's servers could fake the warning to see who reacts, so leave it off if nobody may know that you follow her.",
  watchForEveryone: "Everyone on this phone will see the warning.",
  leave: "Leave",
  /** @type {One} */
  leaveTitle: (name) => `Leave ${name}?`,
  /** @type {Two} */
  leaveTitleFor: (name, person) => `Leave ${name} for ${person}?`,
  leaveText: "No more of these alerts will come. To come back, you need a new invitation.",
  left: "You have left.",
  giveLeave: "Give the organizer this code to be taken off the list.",
  hide: "Hide this",
  hideTitle: "Does the organizer have this code?",
  hideText: "Until she does, you stay on her list. Once hidden, it cannot be shown again.",

  settings: "Settings",
  settingsForEveryone: "These are for everyone who shares this phone.",
  quietHint: "Quiet and muted alerts go to the inbox without a notification. Urgent ones always notify.",
  quietHours: "Quiet hours",
  from: "From",
  until: "Until",
  quietOff: "Turn off",
  badQuietHours: "Quiet hours need two different times.",
  mute: "Mute",
  keep: "Delete alerts",
  keepAlways: "Never",
  keepWeek: "After 7 days",
  keepMonth: "After 30 days",
  save: "Save",
  saved: "Saved",

  wakeTitle: "While Lantern is closed",
  wakeHint:
    "Your browser can wake Lantern now and then to look for alerts. That is never certain: a sleeping phone may put it off, and a computer's browser must be running. It does not work on iPhones or iPads.",
  wakeIsOff: "Lantern does not look for alerts then.",
  wakeOn: "Check while closed",
  wakeOff: "Stop checking while closed",
  wakeHowOften: "How often?",
  wakeCost:
    "More often takes more battery and data, and 5 minutes suits most people. One silent notification stays on your screen. This site and your browser's maker learn that this device uses Lantern, but nothing about your alerts.",
  /** @type {One} */
  wakeEvery: (minutes) => `Every ${minutes} min`,
  waking: "Lantern checks while closed",
  notWokenYet: "It has not been woken yet.",
  mayClose: "While Lantern is closed, alerts come later, and may not come until you open it.",
  wakeStopped: "Its checks while closed have stopped. See Settings.",
  wakeAgain: "Open Lantern to start them again.",
  wakeEnded: "The browser has stopped waking Lantern. No alert comes while it is closed.",
  wakeOverdue: "Lantern has missed its checks, so keep it open. If this lasts, turn them on again.",
  wakeUnfit: "This browser cannot wake Lantern, so keep it open.",
  wakeNeedsNotifications: "That needs notifications. Allow them in the browser's settings for this site.",
  wakeNotOffered: "This site does not offer that, so keep Lantern open.",
  wakeUnlisted: "This site cannot wake this browser. Try another, or keep Lantern open.",
  wakeUnanswered: "The site could not arrange that now. Try again later.",
  wakeReopen: "Close all of Lantern's tabs, open it again, and try once more.",

  device: "This device",
  /** @type {(today: string, all: string, since: string) => string} */
  usage: (today, all, since) => `Data used: about ${today} today, and ${all} since ${since}.`,
  deviceForEveryone: "This phone is shared. How it gets alerts, and erasing everything, affect everyone.",
  evictable:
    "The browser may erase your keys and alerts if it runs short of room, or if you stay away. Installing Lantern from its menu makes that less likely.",
  eraseHint: "To stop all alerts and remove all that Lantern keeps here:",
  erase: "Erase everything",
  leaveUnsent: "An organizer has not been told that you left",
  leaveUnsentText:
    "Erasing takes the code that tells her. Wait until it has been sent, or copy it and give it to her.",
  eraseTitle: "Erase your keys and alerts?",
  eraseSharedTitle: "Erase the keys and alerts of everyone on this phone?",
  eraseText:
    "No more alerts will come here, and your organizers will not know. Leave each first to tell her.",
};
