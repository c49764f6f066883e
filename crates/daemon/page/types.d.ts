// The fields of the API's JSON bodies that the page reads. /openapi.json has all of them.

interface Message {
  code: string;
  parameters: Record<string, string>;
  text: string;
}

interface Info {
  name: string | null;
  address: string;
  short_address: string;
  key: string;
  time: number;
  coded_warnings: Message[];
  balance: Balance;
}

interface Balance {
  owned_cents: number | null;
  channel_funds_cents: number;
  account_cents: number;
  account_time: number | null;
  max_sendable_cents: number;
  payable_cents: number;
  payable_through_hubs_cents: number;
  locked_cents: number;
  reserved_by_payers_cents: number;
  max_receivable_cents: number;
  max_private_receivable_cents: number;
}

type PowerMode = "auto" | "relay" | "leaf";

interface Funds extends Balance {
  time: number;
  has_automatic_reservations: boolean;
  power_mode: PowerMode | null;
  parts: FundsPart[];
  coded_unconfirmed_sources: Message[];
  voucher_waits: string[];
  peers: Peer[];
  coded_warnings: Message[];
}

interface FundsPart {
  state: string;
  amount_cents: number;
  coded_label: Message;
  coded_explanation: Message;
}

interface Peer {
  key: string;
  short_address: string;
  kind: string | null;
  is_in_reach: boolean;
  takes_vouchers: boolean;
  last_heard_at: number | null;
  coded_contact: Message;
  balance_cents: number;
  reserved_cents: number;
  hub_cents: number;
  payable_cents: number;
}

interface Scan {
  texts: string[];
}

interface Quote {
  fee_cents: number;
  reservable_cents: number | null;
  failure: Failure | null;
}

interface PastPurchase {
  payee: string;
  amount_cents: number;
}

interface PlannedReservation {
  id: string | null;
  payee: string;
  payee_key: string;
  purchase_count: number;
  is_hub: boolean;
  existing_cents: number;
  amount_cents: number;
}

interface Preparation {
  reservations: PlannedReservation[];
  vendor_budget_cents: number;
  unfunded_payee_count: number;
  room: { is_vendor: boolean; has_room: boolean; coded_explanation: Message };
}

interface Failure {
  reason: string;
  cause: Message;
  next_step: Message;
  message: string;
}

interface PayRequest {
  id: string;
  target: string;
  amount_cents: number;
  memo: string | null;
  max_fee_cents: number | null;
  timeout_ms: number;
  sent_at_ms: number;
  is_repeat: boolean;
  is_first: boolean;
  may_retry: boolean;
  wait: "none";
}

interface Payment {
  id: string;
  status: "pending" | "recovering" | "committed" | "saved" | "failed" | "unknown";
  payee: string;
  payee_key: string;
  created_at: number;
  amount_cents: number;
  fee_cents: number | null;
  memo: string;
  path: string[];
  hub_reservation_id: string | null;
  receipt: string | null;
  failure: Failure | null;
}

interface Payee {
  name: string;
  address: string;
  short_address: string;
  key: string;
}

interface Target {
  claimed_name: string | null;
  imitated_name: string | null;
  address: string;
  payee: string;
  payee_key: string;
  payment: Payment | null;
  amount_cents: number | null;
  memo: string | null;
  expires_at: number | null;
}

interface Invoice {
  id: string;
  status: "open" | "checking" | "paid" | "expired" | "cancelled" | "unknown";
  amount_cents: number;
  memo: string;
  created_at: number;
  expires_at: number;
  text: string | null;
  receipt: { payer: string; payer_key: string } | null;
  sale_receipt: Invoice["receipt"];
  sale_status: Invoice["status"] | null;
  original: string | null;
  replacement: string | null;
}

interface Refund {
  id: string;
  target: string;
  amount_cents: number;
  memo: string;
  payment: Payment | null;
  coded_warnings: Message[];
}

interface Reservation {
  id: string;
  is_outgoing: boolean;
  is_automatic: boolean;
  is_hub: boolean;
  peer: string;
  peer_key: string;
  phase: "opening" | "open" | "closing" | "closed" | "failed";
  amount_cents: number;
  paid_cents: number;
  available_cents: number;
  unredeemed_cents: number;
  expires_at: number;
  failure: Failure | null;
}

interface Takings {
  count: number;
  amount_cents: number;
  refund_count: number;
  refund_cents: number;
  net_cents: number;
  latest_sales: HistoryEntry[];
  coded_warnings: Message[];
}

interface Proposal {
  is_outgoing: boolean;
  own_deposit_cents: number;
  peer_deposit_cents: number;
}

interface Channel {
  id: string;
  peer: string;
  peer_key: string;
  peer_kind: string;
  is_private: boolean;
  phase: string;
  coded_explanation: Message;
  proposal: Proposal | null;
  own_deposit_cents: number;
  refill: {
    status: "queued" | "refused";
    amount_cents: number | null;
    explanation: string;
    coded_explanation: Message;
  } | null;
  own_balance_cents: number;
  peer_balance_cents: number;
  reserved_cents: number;
  own_reserved_cents: number;
  own_reserving_cents: number;
  dispute_ends_at: number | null;
  locks: { is_outgoing: boolean; amount_cents: number; coded_explanation: Message }[];
}

interface HistoryEntry {
  sequence: number;
  id: string | null;
  time: number;
  kind: "deposit" | "payout" | "sent" | "failed" | "received" | "relay_fee";
  change_cents: number;
  amount_cents: number;
  fee_cents: number | null;
  counterparty: string | null;
  counterparty_key: string | null;
  memo: string;
  receipt: string | null;
  failure: Failure | null;
  invoice_id: string | null;
  refund_of: string | null;
  refunded_by: string | null;
}

interface HistoryPage {
  entries: HistoryEntry[];
  next_before: number | null;
}

/** The options of `fetch` that a call of the API sets. */
interface RequestOptions {
  method: string;
  body: string | Uint8Array<ArrayBuffer> | undefined;
  signal: AbortSignal | null;
}

/** What a confirmation shows. */
interface Order {
  /** The payee's name in the address book. */
  payeeName: string | undefined;
  /** What the user gave: `text`, or the receipt of a payment to refund. */
  source: string;
  /** An invoice or an address. */
  text: string;
  refund: Refund | null;
  /** The amount to propose for an address. */
  amountCents: number | null;
  target: Target;
  funds: Funds;
  /** The most that one payment to the payee can deliver now. */
  payableCents: number;
  /** The most that one payment can take from the reservations at the payee. */
  reservedCents: number;
  /** The newest history entry before the confirmation was loaded. */
  lastEntry: HistoryEntry | undefined;
  activePayments: Payment[];
  /** The reservations that the user has requested at the payee. */
  reservations: Reservation[];
  entries: HistoryEntry[];
}

/** A request to reserve, as it is stored until its result is shown. */
interface StoredReservation {
  request: { target: string; amount_cents: number; is_hub: boolean; sent_at_ms: number };
  payeeKey: string;
  /** The reservations at the payee from before the request. */
  earlierIds: string[];
}

/** What the buttons of a confirmation do. */
interface OrderActions {
  pay: (request: PayRequest) => void;
  reserve: (amountCents: number, isHub: boolean) => void;
  reload: (amountCents: number | null) => Promise<void>;
  leave: () => void;
}

/** What `createElement` takes as a child. Strings become text nodes; the rest is skipped. */
type Child = Node | string | null | false;

/** Fills `root` until `signal` aborts, which happens when the user leaves the view. */
type View = (root: HTMLElement, signal: AbortSignal) => Promise<void>;

/** The first view of a tab. `isReload` is true if the page has just been loaded. */
type Tab = (root: HTMLElement, signal: AbortSignal, isReload: boolean) => Promise<void>;

/** The properties that the page sets on an element. */
type Properties = Partial<
  Pick<
    HTMLElement,
    "className" | "dir" | "inputMode" | "lang" | "onclick" | "role" | "spellcheck"
  > &
    Pick<HTMLInputElement, "autocomplete" | "max" | "maxLength" | "min" | "name" | "placeholder"> &
    Pick<HTMLInputElement, "alt" | "required" | "src" | "type" | "value"> &
    Pick<HTMLAnchorElement, "href"> &
    Pick<HTMLTextAreaElement, "rows">
>;

interface Membership {
  name: string;
  role: string;
  account_cents: number;
  offered_deposit_cents: number;
  channels: PlannedChannel[];
  is_fill_level_shared: boolean;
}

interface PlannedChannel {
  id: string;
  peer: string;
  peer_name: string | null;
  peer_role: string;
  own_deposit_cents: number;
  peer_deposit_cents: number;
  is_private: boolean;
  state: "offered" | "accepted" | "opened" | "replaced" | "closed";
}

interface TownStatus {
  members: MemberStatus[];
  remaining_query_count: number;
}

interface MemberStatus {
  name: string;
  role: string;
  problems: ("down" | "low_battery" | "refusing_payments" | "running_full")[];
  record_age_s: number | null;
  coded_state: Message;
  coded_facts: Message[];
}
