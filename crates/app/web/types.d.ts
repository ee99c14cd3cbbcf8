// What the tabs and the workers send each other. Fields in snake case are the phone library's.

type Kind = "vote" | "eviction" | "safety";

interface Alert {
  id: string;
  organizer: number;
  organizer_name: string;
  enrolment: number;
  person: string | null;
  kind: Kind;
  urgent: boolean;
  text: string;
  sent_ms: number;
  published_ms: number | null;
  expires_ms: number | null;
  expired: boolean;
  corrects: string | null;
  corrected_by: string | null;
  original_sent_ms: number | null;
  lacks_original: boolean;
  original_may_follow: boolean;
  shared: boolean;
  /** Equal for all of one person's alerts. */
  owner: number;
  /** Whose its organizer says that it is. The phone has no proof of that. */
  passed_on: { writer: number; writer_name: string | null } | null;
  /** The others from whom the same alert came. */
  also_from: { organizer: number; organizer_name: string }[];
  /** News lacks it. */
  unread?: boolean;
}

interface Folders {
  inbox: Alert[];
  /** Those that were read during a block. */
  blocked: Alert[];
}

interface Enrolment {
  number: number;
  person: string | null;
  /** The first enrolment that is for the same person, unless this is the first. */
  same_as: number | null;
  blocked: boolean;
  state: "waiting" | "unconfirmed" | "unknown" | "enrolled" | "removed" | "replaced";
}

interface Organizer {
  id: number;
  name: string;
  standing:
    | "active"
    | "unconfirmed"
    | "unknown"
    | "blocked"
    | "removed"
    | "waiting"
    | "unenrolled"
    | "left"
    | "unreadable";
  /** Each person once. Here `same_as` is another of these. */
  people: Enrolment[];
  enrolments: Enrolment[];
  superseded: number[];
  left: { person: string | null; code: string; enrolment: number }[];
  off_since_ms: number | null;
  watched: boolean;
}

type Choice = "whole_pace" | "light_reads" | "encrypted_reads" | "whole_reads";

interface Pace {
  from_ms: number;
  has_begun: boolean;
  has_ended: boolean;
  choice: Choice | null;
  whole_bytes_a_day: number;
  light: { bytes_a_day: number; colluders: number; replicas: number; relays: number } | null;
  encrypted: { bytes_a_day: number; reads_whole: boolean } | null;
}

interface PaceStatus {
  now: Pace;
  next: Pace | null;
  question: Pace | null;
  notice: Pace | null;
  earlier: Pace | null;
}

interface Preferences {
  muted: string[];
  quiet_hours: string | null;
  keep_ms: number | null;
}

interface Phone {
  status: {
    federation: string;
    as_of_ms: number | null;
    cut_off: boolean;
    too_old: boolean;
    pace: PaceStatus;
    clock_ahead_ms: number | null;
    pruned_pages: number;
    overflowed: boolean;
    forked_pages: number[];
    damaged: boolean;
    shared: boolean;
    organizers: Organizer[];
  };
  has_verdict: boolean;
  /** By enrolment. */
  replies: Record<number, string>;
  postings: { code: string; state: "waiting" | "posted" | "refused" }[];
  by_hand: boolean;
  preferences: Preferences;
}

interface Usage {
  sinceMs: number;
  bytes: number;
  day: string;
  dayBytes: number;
}

interface View {
  atMs: number;
  phone: Phone | null;
  usage: Usage;
  unusable?: string;
  cannotStore: boolean;
}

interface Offer {
  byHand: boolean;
  federation: string;
  organizer: string;
  candidates: Enrolment[];
  /** Those whose block ends if the invitation is theirs. */
  blockers: Enrolment[];
  /** The enrolment that it has made on this phone. */
  made: Enrolment | null;
  pace: PaceStatus;
}

type News =
  | { is: "alert"; alert: Alert }
  | { is: "enrolment"; organizer: string; enrolment: Enrolment }
  | { is: "unreachable"; organizer: string }
  | { is: "computer"; id: number; organizer: string; offSinceMs: number | null }
  | { is: "paceQuestion" | "paceNotice"; pace: Pace }
  | { is: "silent" | "tooOld" | "cutOff" | "current" };

type Command =
  | { do: "show" }
  | { do: "erase"; anyway?: boolean }
  | { do: "changeNetwork" }
  | { do: "consider"; text: string }
  | { do: "join"; text: string; sameAs?: number; choice?: Choice; byHand?: boolean }
  | { do: "carry"; by_hand: boolean }
  | { do: "agree"; choice: Choice }
  | { do: "watch"; organizer: number; watched: boolean }
  | { do: "block"; organizer: number; enrolment: number; blocked: boolean }
  | { do: "leave"; organizer: number; enrolment: number }
  | { do: "identify"; organizer: number; enrolment: number; sameAs: number }
  | { do: "delete" | "deleteForOne" | "read"; ids: { id: string; enrolment: number }[] }
  | ({ do: "prefer" } & Preferences);

type FromKeeper =
  | { is: "view"; view: View }
  | ({ is: "inbox" } & Folders)
  | { is: "erased" }
  | { is: "alive" }
  | { is: "answer"; id: string; value?: unknown; error?: string };

type ToOwnTab =
  | { is: "ready" }
  | { is: "waiting" }
  | { is: "ended"; error?: unknown }
  | { is: "news"; news: News[] }
  | { is: "standing"; alerts: Alert[] };

interface Parcel {
  reports: Uint8Array;
  madeMs: number;
  bytes: number;
}

/** What the tabs and the wake-ups leave for each other. */
/** A status of 0 is no answer. */
interface HostAnswer {
  status: number;
  value?: { key?: string; periods_s?: number[] };
}

type AskHost = (path: string, body?: object) => Promise<HostAnswer>;

interface WakeNotes {
  language: "en" | "es";
  checkedMs: number;
  periodS: number;
  /** When she last opened the app. */
  openedMs: number;
  /** The pushes to this subscription whose notification did not show. */
  unseen: number;
  /** The warnings that have been raised, and still held at the last wake-up. */
  warned: string[];
}

type ToReader =
  | { do: "begin"; run: number; start: Uint8Array; module: WebAssembly.Module }
  | { do: "goBack"; run: number; start: Uint8Array }
  | { do: "changeNetwork" };

interface CloseWatcher extends EventTarget {
  destroy(): void;
}

interface ServiceWorkerGlobalScope {
  keptFile(name: string): Promise<Response | undefined>;
}

interface Window {
  CloseWatcher?: new () => CloseWatcher;
  trustedTypes?: {
    createPolicy(
      name: string,
      rules: { createScriptURL(name: string): string | null },
    ): { createScriptURL(name: string): string };
  };
}
