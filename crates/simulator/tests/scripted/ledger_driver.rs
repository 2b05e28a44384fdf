//! Drives a ledger with real commands but without nodes, so that runs of 640 members take milliseconds an epoch.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use shapeshift_protocol::encoding::encode_versioned;
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::identity::SecretKey;
use shapeshift_protocol::ledger::admission::{
    AdmissionCommand, AdmissionStatus, Candidate, DrawVote, InvitationTerms, InvitationToken, MachineClaim,
    compute_commitment,
};
use shapeshift_protocol::ledger::committee::Ratifications;
use shapeshift_protocol::ledger::{Command, MemberId, Save, StageSave};
use shapeshift_protocol::version::{Digest, Position};
use shapeshift_protocol::{Ledger, PublicKey, RunConfig};
use shapeshift_simulator::scripted::{DEFAULT_EXPIRY, TestRun};

pub struct LedgerDriver {
    pub run: TestRun,
    pub ledger: Ledger,
    keys: BTreeMap<PublicKey, SecretKey>,
}

impl LedgerDriver {
    /// Forms a run and saves its initial weights.
    pub fn form(config: RunConfig, seed: u64) -> Self {
        Self::form_with_claims(config, seed, usize::MAX, |_| MachineClaim::default())
    }

    /// Like [`Self::form`], in draws of `draw_size` volunteers. `create_claim` receives each volunteer's index.
    pub fn form_with_claims(
        config: RunConfig,
        seed: u64,
        draw_size: usize,
        create_claim: impl FnMut(usize) -> MachineClaim,
    ) -> Self {
        let run = TestRun::new(config, seed);
        let keys = run.voters.iter().map(|key| (key.get_public_key(), key.clone())).collect();
        let mut driver = Self { ledger: Ledger::new(run.genesis.clone()), run, keys };
        let claims = (0..driver.run.count_formation_volunteers()).map(create_claim);
        for volunteers in claims.map(|claim| (true, claim)).collect::<Vec<_>>().chunks(draw_size) {
            driver.admit_machines(volunteers);
        }
        driver.update_replicas(&BTreeSet::new());
        driver.commit_rotation();
        driver
    }

    pub fn commit_commands(&mut self, commands: Vec<Command>) {
        for (command, result) in self.ledger.apply_entry(self.ledger.index + 1, &encode_versioned(&commands)).unwrap() {
            assert_eq!(result, Ok(()), "{command:?}");
        }
        // The validators' signatures would take most of the time.
        let member_count = self.ledger.members.len() as u32;
        self.ledger.ratifications = Ratifications::new(&self.run.genesis.get_voter_keys(), member_count);
    }

    fn create_identity(&mut self) -> PublicKey {
        let key = self.run.create_key();
        let identity = key.get_public_key();
        self.keys.insert(identity, key);
        identity
    }

    /// Enqueues one new identity for each entry of `vetted_flags`, and returns those that receive a stage.
    pub fn admit_identities(&mut self, vetted_flags: &[bool]) -> Vec<MemberId> {
        self.admit_machines(
            &vetted_flags.iter().map(|is_vetted| (*is_vetted, MachineClaim::default())).collect::<Vec<_>>(),
        )
    }

    /// Like [`Self::admit_identities`], with a claim beside each flag.
    pub fn admit_machines(&mut self, machines: &[(bool, MachineClaim)]) -> Vec<MemberId> {
        let identities: Vec<_> = machines.iter().map(|_| self.create_identity()).collect();
        let candidates = identities.iter().zip(machines).map(|(&key, &(is_vetted, claim))| Candidate {
            claim,
            contact: Contact { public_key: key, addresses: Vec::new() },
            terms: InvitationTerms::new(key, is_vetted, DEFAULT_EXPIRY),
        });
        if !identities.is_empty() {
            self.draw_candidates(candidates.collect(), [0, 0]);
        }
        identities.iter().filter_map(|identity| self.ledger.find_member_id(identity)).collect()
    }

    /// Enqueues one new identity for each of `tokens`, and returns those that receive a stage.
    pub fn admit_bearers(&mut self, tokens: &[InvitationToken]) -> Vec<MemberId> {
        let candidates = Vec::from_iter(tokens.iter().map(|token| Candidate {
            contact: Contact { public_key: self.create_identity(), addresses: Vec::new() },
            terms: token.get_terms(),
            claim: Default::default(),
        }));
        self.draw_candidates(candidates.clone(), [0, 0]);
        candidates.iter().filter_map(|candidate| self.ledger.find_member_id(&candidate.contact.public_key)).collect()
    }

    /// Runs a draw in which a majority of the validators contributes. `unix_times` has the clock of the first, and that of
    /// the others.
    pub fn draw_candidates(&mut self, candidates: Vec<Candidate>, unix_times: [u64; 2]) {
        let (ledger, round) = (&self.ledger, self.ledger.admission.draw.round);
        let secrets = Vec::from_iter((0..ledger.get_draw_majority_size()).map(|_| self.run.rng.random()));
        let keys =
            ledger.list_validators().filter_map(|member_id| self.keys.get(&ledger.members[&member_id].public_key));
        let mut commands = vec![AdmissionCommand::Enqueue(candidates)];
        for ((key, secret), unix_time) in
            keys.zip(&secrets).zip([unix_times[0]].into_iter().chain(std::iter::repeat(unix_times[1])))
        {
            let vote = DrawVote::Commit { commitment: compute_commitment(secret), unix_time };
            commands.push(AdmissionCommand::sign_vote(ledger, vote, key));
        }
        commands.extend(secrets.into_iter().map(|secret| AdmissionCommand::Reveal { round, secret }));
        self.commit_commands(commands.into_iter().map(Command::from).collect());
    }

    /// Promotes every active learner, and evicts or expires `leavers`.
    pub fn update_replicas(&mut self, leavers: &BTreeSet<MemberId>) {
        let ledger = &self.ledger;
        let mut stages = vec![BTreeSet::new(); ledger.get_stage_count()];
        for (member_id, member) in
            ledger.members.iter().filter(|(id, _)| ledger.admission.is_active(**id) && !leavers.contains(id))
        {
            stages[member.stage_index].insert(*member_id);
        }
        let (ledger, mut commands) = (&self.ledger, Vec::new());
        for (stage_index, replicas) in stages.into_iter().enumerate() {
            let promoted: Vec<_> =
                replicas.iter().copied().filter(|member_id| !ledger.is_available(*member_id)).collect();
            let (position, holders, ledger_index) = (ledger.get_saved_position(), replicas.clone(), ledger.index);
            if replicas != ledger.replicas[stage_index] {
                commands.push(Command::SetReplicas { stage_index, replicas, position, holders, ledger_index });
            }
            commands.extend(promoted.into_iter().map(|member_id| Command::SetAvailability {
                member_id,
                incarnation: 0,
                is_available: true,
                quarantine: None,
            }));
        }
        commands.extend(leavers.iter().map(|member_id| AdmissionCommand::ExpireLearner(*member_id).into()));
        self.commit_commands(commands);
    }

    pub fn commit_rotation(&mut self) {
        let (ledger, digest) = (&self.ledger, Digest([0; 32]));
        let epoch = ledger.next_epoch;
        let mut commands = vec![Command::BeginRotation { epoch, after_step: 0 }];
        commands.extend((0..ledger.get_stage_count()).map(|boundary_index| Command::CommitSeed {
            epoch,
            boundary_index,
            commitment: digest,
        }));
        let parent_digest = ledger.saved.is_some().then_some(digest);
        let stages = ledger
            .replicas
            .iter()
            .map(|holders| StageSave { parent_digest, digest, holders: holders.clone() })
            .collect();
        let position = Position { step: 0, epoch };
        commands.push(Command::Save(Save {
            position,
            attempt: ledger.attempt,
            ledger_index: ledger.index,
            stages,
            training_loss: None,
            ignored_target_count: None,
            computed_tokens: Default::default(),
        }));
        self.commit_commands(commands);
    }

    pub fn filter_members(&self, members: &[MemberId], status: AdmissionStatus) -> BTreeSet<MemberId> {
        members
            .iter()
            .copied()
            .filter(|member_id| self.ledger.admission.get_status(*member_id) == Some(status))
            .collect()
    }

    pub fn get_stages(&self, members: impl IntoIterator<Item = MemberId>) -> BTreeSet<usize> {
        members.into_iter().map(|member_id| self.ledger.members[&member_id].stage_index).collect()
    }
}
