// Everything that the app says, in English. Names and times come ready to be put in.

/** @typedef {(first: string) => string} One @typedef {(first: string, second: string) => string} Two */

export const en = {
  otherLanguage: "Español",
  /** @type {One} */
  unnamed: (number) => `Member ${number}`,
  goBack: "Go back",

  starting: "Starting…",
  current: "Up to date",
  checking: "Checking for alerts…",
  checkingText: "There may be some that have not come yet.",
  cutOff: "Cut off",
  cutOffText:
    "There may be alerts that you have not got. Your connection or the relays may be down. Lantern keeps trying.",
  tooOld: "Lantern must be updated",
  tooOldText: "No alert can reach you until then. Close all its tabs, and open it again.",
  notAll: "Alerts may not reach you",
  /** @type {One} */
  asOf: (time) => `All that reached the relays by ${time} is here.`,
  keepOpen:
    "Keep Lantern open. When it is closed or the device sleeps it hears nothing, and catches up later.",
  notJoined: "This browser gets no alerts",
  notJoinedText:
    "Scan the slip from your organizer, or open her link. If you had joined here before, the browser has erased your keys and alerts: ask for a new invitation.",
  evicted: "The browser erased your keys and alerts",
  evictedText: "No alert can reach you here. Ask each organizer for a new invitation, and what she sent.",
  stopped: "Lantern is not running",
  stoppedText: "No alert can reach you until it is. Reload the page, or try another browser.",
  unfitBrowser: "It needs a recent browser, and an address that begins with https.",
  storeDamaged: "What this browser stored is damaged. Erase everything, and ask for a new invitation.",
  storeNewer: "Another version of Lantern wrote what is stored. Close all its tabs, and open it again.",
  cannotStore: "The browser cannot store anything more. Make room on this device.",
  fork: "The relays have signed two different histories. Tell your organizer.",
  overflowed: "More came at once than this device could take. It is reading that again.",
  missed: "You were away for longer than the relays keep alerts. Ask your organizers what they sent.",
  damaged: "Part of what was stored was damaged. Ask your organizers about earlier alerts.",
  wrongClock: "This device's clock is wrong. Lantern goes by the relays' time.",
  nobody: "You have blocked or left every organizer.",
  /** @type {One} */
  waiting: (name) => `Not yet enrolled: ${name} has not confirmed this phone.`,
  /** @type {One} */
  inDoubt: (name) =>
    `It is not certain that ${name} still sends to this phone. If this lasts, ask for a new invitation.`,
  /** @type {One} */
  unenrolled: (name) => `No longer enrolled: ${name} does not send to this phone. Ask for a new invitation.`,
  /** @type {Two} */
  oneUnenrolled: (name, person) => `${person}: no longer enrolled here with ${name}.`,
  /** @type {Two} */
  ended: (name, person) => `${person}: an enrolment with ${name} has ended.`,
  /** @type {One} */
  revoked: (name) => `The federation no longer lists ${name}, so no alert can come from there.`,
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
    `The way that alerts reach you changes on ${time}. From then on, they wait at the relays until you choose.`,
  /** @type {One} */
  paceChanged: (time) =>
    `The way that alerts reach you changed on ${time}. Since then, they wait at the relays until you choose.`,
  paceEnded: "Some earlier alerts wait at the relays until you choose how to get them.",
  forEarlier: "For alerts from before the last change:",
  undecided: "No alerts until you answer",
  undecidedText: "Choose below. The relays keep alerts only for a limited time.",
  readingTitle: "How you get alerts",
  /** @type {One} */
  fromThen: (time) => `From ${time}:`,
  /** @type {(data: string, colluders: number, replicas: number, relays: number) => string} */
  lightTerms: (data, colluders, replicas, relays) =>
    `Download little: about ${data} a day. Of the federation's ${relays} relays, ${replicas} serve you. If ${colluders} of those act together, they can learn which organizers you follow.`,
  /** @type {One} */
  wholeTerms: (data) =>
    `Download everything: about ${data} a day, however quiet the day. No relays can learn which organizers you follow.`,
  choices: {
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
  joinText: (federation) => `The federation ${federation} lists this organizer.`,
  join: "Join",
  whoIsIt: "This phone has joined that organizer before. Whom is this invitation for?",
  /** @type {One} */
  joinAs: (person) => `Join as ${person}`,
  /** @type {One} */
  joiningUnblocks: (person) => `${person} has blocked this organizer. Joining as that person ends the block.`,
  joinAsOther: "Join as someone else",
  notNow: "Not now",
  tryAgain: "Try again",
  repliesTitle: "Almost there",
  byHand:
    "I will carry my codes to the organizer myself. Otherwise relays see that this phone joined or left someone, though not whom.",
  /** @type {One} */
  posting: (name) => `This code is being sent to ${name}. Keep the app open and online.`,
  /** @type {One} */
  posted: (name) => `Sent. ${name} gets it within about a minute, if her computer is on.`,
  leavePosted: "You need this code only if she asks for it, or has not had it in a week.",
  replyPosted:
    "If this stays, ask her. She may need to see this code, or the invitation may have been used or withdrawn.",
  notPosted: "The code could not be sent.",
  /** @type {One} */
  giveReply: (name) => `Give this reply code to ${name}. Alerts come once it is accepted.`,
  copy: "Copy",
  copied: "Copied",
  share: "Share",
  badCode: "The link or code is incomplete, or is not an invitation. Scan or copy it again.",
  newerCode: "It needs a newer Lantern. Close all its tabs, and open the link again.",
  otherFederation: "It is for another federation. Open its own link, or use another browser.",
  unknownOrganizer: "The federation does not list this organizer, or could not be reached.",
  noDirectory: "Its federation could not be reached from this address. Check your connection and the link.",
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
  noAlerts: "There are none in your inbox.",
  /** @type {One} */
  newAlerts: (titles) => `New: ${titles}`,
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
  deleteText: "Any that it corrects go with it. They cannot be brought back.",
  deleteAll: "Delete all alerts",
  deleteAllTitle: "Delete all alerts?",
  deleteAllText: "They cannot be brought back. You stay enrolled.",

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
  unblock: "Unblock",
  blocked: "Blocked. Alerts sent meanwhile are skipped for good, and the organizer cannot tell.",
  watch: "Warn me if off",
  unwatch: "Stop warning me",
  /** @type {One} */
  watchTitle: (name) => `Be warned when the computer of ${name} is off?`,
  watchText:
    "This is for the organizer and her colleagues. A relay could fake the warning to see who reacts, so leave it off if nobody may know that you follow her.",
  leave: "Leave",
  /** @type {One} */
  leaveTitle: (name) => `Leave ${name}?`,
  leaveText: "No more of these alerts will come. To come back, you need a new invitation.",
  left: "You have left.",
  giveLeave: "Give the organizer this code to be taken off the list.",

  settings: "Settings",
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

  device: "This device",
  /** @type {(today: string, all: string, since: string) => string} */
  usage: (today, all, since) => `Data used: about ${today} today, and ${all} since ${since}.`,
  evictable:
    "The browser may erase your keys and alerts if it runs short of room, or if you stay away. Installing Lantern from its menu makes that less likely.",
  erase: "Erase everything",
  leaveUnsent: "An organizer has not been told that you left",
  leaveUnsentText:
    "Erasing takes the code that tells her. Wait until it has been sent, or copy it and give it to her.",
  eraseTitle: "Erase your keys and alerts?",
  eraseText:
    "No more alerts will come here, and your organizers will not know. Leave each first to tell her.",
};
