//! The types of format version 1, as release 0.1.0 stored them. Never change the order or the types of these fields.
//!
//! Sets appear as lists and member IDs as `u32`, which have the same encodings. The imported types are part of signed
//! statements, so they cannot change either.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shapeshift_formats::derive_serde;
use shapeshift_formats::identity::{PublicKey, Signature};
use shapeshift_formats::released_genesis::version1::Contact;
use shapeshift_formats::version::{Digest, Position, Version};

type SignatureSet = BTreeMap<u16, Signature>;

// Ledger snapshots. `genesis` is not part of the postcard encoding.
derive_serde! {
    ()
    pub struct Ledger {
        #[serde(skip_deserializing, skip_serializing_if = "String::is_empty")] pub genesis: String, index: u64,
        history_digest: Digest, members: BTreeMap<u32, Member>, next_member_id: u32, replicas: Vec<Vec<u32>>,
        saved: Option<SavedVersion>, attempt: u64, next_epoch: u64, rotation: Option<Rotation>, rotation_count: u64,
        plans: Vec<Plan>, total_steps: u64, is_paused: bool, rotation_interval: Duration, admission: AdmissionState,
        serving: ServingLedger, metering: Metering,
    }
    struct Member {
        public_key: PublicKey, stage_index: u64, addresses: Vec<String>, incarnation: u64, registration_count: u64,
        incarnation_index: u64, is_available: bool,
    }
    struct SavedVersion { position: Position, stages: Vec<SavedStage>, training_loss: Option<f32> }
    struct SavedStage { digest: Digest, holders: Vec<u32> }
    struct Rotation { epoch: u64, after_step: u64, is_frozen: bool, seed_commitments: Vec<Option<Digest>> }
    pub struct Plan { first_step: u64, stages: Vec<StagePlan> }
    struct StagePlan { revision: u64, shares: Vec<ShareRun>, load: StageLoad }
    struct ShareRun { microbatch_count: u32, weight_and_activity: u32, gaps: Vec<i32> }
    struct StageLoad { milliseconds: u32, is_compute_bound: bool }
    struct AdmissionState {
        records: BTreeMap<u32, MemberRecord>, candidates: Vec<Candidate>, draw: Draw, containment: Containment,
        queue: Vec<u32>, newcomer_stages: Vec<u64>, newcomer_epoch: u64, revoked_invitations: Vec<PublicKey>,
        executed_proposals: Vec<[u8; 16]>, removals: BTreeMap<u32, Proposal>, voter_set: VoterSet,
        voter_set_changes: Vec<VoterSetChange>, proposed_voters: Option<(Vec<u32>, Vec<u32>)>,
        pending_change: (Vec<PublicKey>, SignatureSet),
    }
    struct MemberRecord { invitation: Option<InvitationTerms>, standing: Standing, exposure: Vec<ExposureInterval> }
    struct InvitationTerms { key: PublicKey, is_vetted: bool, expires_at: u64 }
    #[serde(rename_all = "snake_case")] enum Standing { Waiting, Active, Inactive, Removed }
    struct ExposureInterval { first_epoch: u64, last_epoch: Option<u64> }
    pub struct Candidate { contact: Contact, terms: InvitationTerms }
    struct Draw {
        round: u64, contributions: BTreeMap<PublicKey, Contribution>, inputs: Option<DrawInputs>,
        absence_reports: BTreeMap<PublicKey, Vec<PublicKey>>, excluded: Vec<PublicKey>,
    }
    struct Contribution { commitment: Digest, unix_time: u64, secret: Option<[u8; 32]> }
    struct DrawInputs { candidate_count: u64, stage_sizes: Vec<u64>, is_forming: bool }
    struct Containment { reports: BTreeMap<u32, Reports>, sole_reporters: Vec<u32> }
    struct Reports {
        count: u32, reporters: Vec<u32>, step: u64, ledger_index: u64, suspension_count: u32,
        suspended_until_epoch: u64,
    }
    struct VoterSet { run_id: Digest, index: u64, voters: Vec<PublicKey> }
    struct VoterSetChange { toggled: Vec<PublicKey>, authority: ChangeAuthority }
    enum ChangeAuthority { Voters(SignatureSet), Founders(Proposal) }
    struct ServingLedger {
        validation: Option<Validation>, versions: BTreeMap<Position, Vec<Digest>>, leases: BTreeMap<u32, Lease>,
    }
    struct Validation { position: Position, loss: f64, token_count: u64 }
    #[derive(PartialEq, Eq, PartialOrd, Ord)] enum Purpose { Generation, Scoring }
    struct Lease {
        incarnation: u64, next_number: u64, applied_number: Option<u64>, pins: Vec<(Purpose, Position)>,
        granted_pins: BTreeMap<Purpose, Position>, reservations: BTreeMap<u64, Reservation>,
    }
    struct Reservation {
        member: String, prices: TokenCounts, held_tokens: TokenCounts, limit: TokenCounts,
        idempotency: Option<Idempotency>,
    }
    struct TokenCounts { prompt: u64, completion: u64 }
    struct Idempotency { key: [u8; 16], fingerprint: [u8; 8] }
    struct Metering {
        credits: BTreeMap<PublicKey, Credit>, prices: TokenCounts, accounts: BTreeMap<String, Account>,
        members_by_key: BTreeMap<Digest, String>, receipt_count: u64,
    }
    struct Credit { training_tokens: u64, served_tokens: u64 }
    struct Account {
        balance: u64, token_quota: Option<u64>, request_count: u64, usage: TokenCounts, charged_amount: u64,
        reserved_tokens: u64, reserved_amount: u64, receipts: Receipts,
    }
    struct Receipts { by_key: BTreeMap<[u8; 16], Receipt>, insertion_order: Vec<[u8; 16]> }
    struct Receipt { fingerprint: [u8; 8], charged_tokens: TokenCounts }
}

// Ledger entries.
derive_serde! {
    ()
    pub enum Command {
        Register { member_id: u32, registration_count: u64, incarnation: u64, addresses: Option<Vec<String>> },
        SetAvailability { member_id: u32, incarnation: u64, is_available: bool },
        SetReplicas {
            stage_index: u64, replicas: Vec<u32>, position: Option<Position>, holders: Vec<u32>, ledger_index: u64,
        },
        SetPlan(Plan),
        BeginRotation { epoch: u64, after_step: u64 },
        CommitSeed { epoch: u64, boundary_index: u64, commitment: Digest },
        Save { position: Position, attempt: u64, ledger_index: u64, stages: Vec<StageSave>, training_loss: Option<f32> },
        Lease { gateway: u32, number: u64, update: Option<LeaseUpdate> },
        Abort { attempt: u64 },
        Admission(AdmissionCommand),
    }
    pub struct StageSave { parent_digest: Option<Digest>, digest: Digest, holders: Vec<u32> }
    pub struct LeaseUpdate {
        incarnation: u64, released_pins: Vec<(Purpose, Position)>, acquired_purposes: Vec<Purpose>,
        settlements: Vec<Settlement>, reservations: Vec<(u64, ReservationRequest)>, validation: Option<Validation>,
    }
    struct Settlement { request_id: u64, completion_tokens: Option<u64>, route: Vec<u32> }
    struct ReservationRequest { key_hash: Digest, limit: TokenCounts, idempotency: Option<Idempotency> }
    pub enum AdmissionCommand {
        Enqueue(Vec<Candidate>),
        Vote { round: u64, vote: DrawVote, voter: PublicKey, signature: Signature },
        Reveal { round: u64, secret: [u8; 32] },
        SignVoterSet { voter: PublicKey, signature: Signature },
        RequestAccess(u32),
        ExpireLearner(u32),
        ReportInvalidTensor { reporter: u32, sender: u32, ledger_index: u64 },
        Execute { proposal: Proposal, unix_time: u64 },
    }
    pub enum DrawVote { Commit { commitment: Digest, unix_time: u64 }, ReportAbsence(PublicKey), ClearExclusions }
    pub struct Proposal { run_id: Digest, terms: ProposalTerms, signatures: SignatureSet }
    struct ProposalTerms { id: [u8; 16], expires_at: u64, action: FounderAction }
    enum FounderAction {
        Pause, Resume, Extend { total_steps: u64 }, EndTraining, SetRotationInterval(Duration),
        RevokeInvitation(PublicKey), RemoveIdentity(PublicKey), Metering(MeteringCommand),
        Recover { generation: u64, voters: Vec<PublicKey> },
    }
    enum MeteringCommand { SetPrices(TokenCounts), UpdateAccount(AccountUpdate) }
    struct AccountUpdate {
        member: String, revoke_keys: bool, new_key: Option<Digest>, deposit: u64, token_quota: Option<(Option<u64>,)>,
    }
}

// The logs in a node's directory.
derive_serde! {
    ()
    pub enum LedgerRecord { Snapshot(Bytes, Option<Endorsement>), Entries(Vec<Entry>, Option<Endorsement>) }
    pub struct Entry { previous_index: u64, index: u64, bytes: Bytes }
    pub struct Endorsement { signer: u32, state_digest: Digest, signature: Signature, certificate: Option<Certificate> }
    pub struct Certificate { stage_index: u64, redemption: Redemption, attestation: Attestation }
    struct Redemption { terms: InvitationTerms, founder_signatures: SignatureSet, bearer_signature: Option<Signature> }
    struct Attestation { voter_set_index: u64, proof: Vec<Digest>, signatures: SignatureSet }
    pub struct InvitationToken {
        run_id: Digest, contacts: Vec<Contact>, holder: Holder, expires_at: u64, signatures: SignatureSet,
    }
    enum Holder { Bearer { secret_key: [u8; 32] }, Invitee { identity: PublicKey } }
    pub struct StoredUpdate { parent: Version, version: Version, learning_rate_scale: f32, gradient: Bytes }
    pub enum DownloadRecord {
        Header { version: Version, chunk_digests: Vec<Digest> },
        Chunk { chunk_index: u64, bytes: Bytes },
    }
}
