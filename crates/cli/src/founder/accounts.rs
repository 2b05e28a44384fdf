//! Translates between the account names that founders use and the sealed names in the ledger.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, ensure};
use shapeshift_protocol::genesis::Genesis;
use shapeshift_protocol::identity::{PublicKey, SecretKey};
use shapeshift_protocol::ledger::Ledger;
use shapeshift_protocol::ledger::admission::{AdmissionRefusal, FounderAction, Proposal, ProposalTerms};
use shapeshift_protocol::metering::{
    AccountUpdate, DelegatedSealer, MeteringCommand, MeteringError, NameSealer, SealedName, TreasurerAppointment,
    normalize_name,
};

use super::{Founders, request_ledger};

/// Keeps a proposal well below the size limit of a ledger entry.
const MAX_RESEALED_NAME_COUNT: usize = 32;

/// Replaces a version 1 proposal that holds a plaintext name by a sealed one with the same ID and expiry, if
/// `directory` is a local cluster's and so holds the keys to sign it. Any other proposal is returned unchanged.
pub fn seal_proposal(directory: &Path, proposal: Proposal) -> anyhow::Result<Proposal> {
    let FounderAction::Metering(MeteringCommand::UpdateAccount(update)) = &proposal.terms.action else {
        return Ok(proposal);
    };
    if crate::target::is_node_directory(directory) {
        return Ok(proposal);
    }
    let (founders, ledger) = (Founders::open(directory)?, crate::runtime::block_on(request_ledger(directory))?);
    proposal.verify_signatures(&ledger.genesis).map_err(AdmissionRefusal::UnsignedProposal)?;
    let action = founders.create_account_action(&ledger.genesis, Some(&ledger), update)?;
    let mut sealed_proposal = Proposal::new(&ledger.genesis, ProposalTerms { action, ..proposal.terms });
    founders.sign_proposal(&ledger.genesis, &mut sealed_proposal)?;
    Ok(sealed_proposal)
}

impl Founders {
    pub fn get_first_key<'a>(&'a self, genesis: &'a Genesis) -> anyhow::Result<&'a SecretKey> {
        let key = self.select_keys(genesis).next().context("pass a founder's key with --key FILE")?;
        let public_key = key.get_public_key();
        ensure!(genesis.founders.contains(&public_key), "{public_key} is not a founder of this run");
        Ok(key)
    }

    fn create_sealer<'a>(&'a self, genesis: &'a Genesis) -> anyhow::Result<NameSealer<'a>> {
        Ok(NameSealer::new(genesis, self.get_first_key(genesis)?))
    }

    /// Decrypts a name that may be sealed for earlier founders, with any of the keys.
    fn decrypt_name(&self, genesis: &Genesis, name: &SealedName) -> anyhow::Result<String> {
        self.get_first_key(genesis)?;
        let decrypt_with_key = |key| genesis.list_founder_sets().find_map(|genesis| name.decrypt_name(genesis, key));
        let name = self.select_keys(genesis).find_map(decrypt_with_key);
        name.context("the account's name is altered or belongs to another run, or it needs `propose reseal-names`")
    }

    /// Returns the actions that seal every account's name for the present founders.
    pub fn create_resealing_actions(&self, ledger: &Ledger) -> anyhow::Result<Vec<FounderAction>> {
        let genesis = &ledger.genesis;
        let sealer = self.create_sealer(genesis)?;
        let has_key = |set: &Genesis| self.select_keys(genesis).any(|key| set.founders.contains(&key.get_public_key()));
        let is_earlier_founder = genesis.list_founder_sets().nth(1).is_none_or(has_key);
        let reseal_name = |(account_id, name): (&String, &SealedName)| {
            // A stolen treasurer's key can seal a name that nobody can read. That account is renamed to its ID.
            let may_rename = is_earlier_founder && ledger.metering.is_treasury_account(account_id);
            let plaintext = self.decrypt_name(genesis, name);
            let plaintext = plaintext.or_else(|error| may_rename.then(|| account_id.clone()).ok_or(error))?;
            Ok((name.clone(), sealer.seal_name(&plaintext)?))
        };
        let pairs: anyhow::Result<Vec<_>> = ledger.metering.get_sealed_names().iter().map(reseal_name).collect();
        let pairs = pairs.context("pass the key of a founder from before the replacement")?;
        Ok(pairs.chunks(MAX_RESEALED_NAME_COUNT).map(|chunk| FounderAction::ResealNames(chunk.to_vec())).collect())
    }

    /// Returns the action that appoints `treasurer`.
    pub fn create_treasurer_action(
        &self,
        genesis: &Genesis,
        treasurer: PublicKey,
        key_quota: u64,
    ) -> anyhow::Result<FounderAction> {
        let sealer = DelegatedSealer::new(genesis, self.get_first_key(genesis)?, &treasurer);
        let sealer = sealer.with_context(|| format!("{treasurer} is not a valid public key"))?;
        Ok(FounderAction::AppointTreasurer(Some(Box::new(TreasurerAppointment { treasurer, key_quota, sealer }))))
    }

    /// Returns the accounts' names, by account ID.
    pub fn decrypt_names(&self, ledger: &Ledger) -> anyhow::Result<BTreeMap<String, String>> {
        self.get_first_key(&ledger.genesis)?;
        let names = ledger.metering.get_sealed_names().iter();
        Ok(names.filter_map(|(id, name)| Some((id.clone(), self.decrypt_name(&ledger.genesis, name).ok()?))).collect())
    }

    /// Describes `action`, including the name of its account. It fails if that name cannot be verified.
    pub fn describe_action(&self, genesis: &Genesis, action: &FounderAction) -> anyhow::Result<String> {
        if let FounderAction::ResealNames(names) = action {
            // A new founder cannot read the old names, but may be the only other signer that is left.
            let mut unverified_names = Vec::new();
            for (old_name, new_name) in names {
                let new_name = self.decrypt_name(genesis, new_name)?;
                match self.decrypt_name(genesis, old_name) {
                    Ok(old_name) => {
                        ensure!(old_name == new_name, "the proposal renames the account {old_name:?} to {new_name:?}")
                    }
                    Err(_) => unverified_names.push(new_name),
                }
            }
            if !unverified_names.is_empty() {
                return Ok(format!(
                    "{action}; this key cannot read the earlier names, so only the author vouches for {unverified_names:?}"
                ));
            }
        }
        let FounderAction::Metering(command) = action else { return Ok(action.to_string()) };
        let Some(sealed_name) = command.get_sealed_name() else { return Ok(action.to_string()) };
        Ok(command.describe_command(Some(&self.decrypt_name(genesis, sealed_name)?)))
    }

    /// Seals the name in `update`. With `ledger`, it also refuses a name that is probably a mistake.
    pub fn create_account_action(
        &self,
        genesis: &Genesis,
        ledger: Option<&Ledger>,
        update: &AccountUpdate,
    ) -> anyhow::Result<FounderAction> {
        let sealed_name = self.seal_account_name(genesis, ledger, update)?;
        let (update, has_checked_names) = (Box::new(update.replace_member(sealed_name)), ledger.is_some());
        // A treasurer can create the name while the proposal collects its signatures.
        if ledger.is_some_and(|ledger| ledger.metering.can_create_account(genesis, &update.member)) {
            return Ok(FounderAction::Metering(MeteringCommand::CreateSealedAccount(update)));
        }
        Ok(FounderAction::Metering(MeteringCommand::UpdateSealedAccount { update, has_checked_names }))
    }

    /// Returns the sealed name of the account that `update` changes or creates.
    pub fn seal_account_name(
        &self,
        genesis: &Genesis,
        ledger: Option<&Ledger>,
        update: &AccountUpdate,
    ) -> anyhow::Result<SealedName> {
        let mut sealed_name = self.create_sealer(genesis)?.seal_name(&update.member)?;
        if let Some(ledger) = ledger
            && let Some(account_id) = self.find_account(ledger, update)?
        {
            sealed_name.clone_from(&ledger.metering.get_sealed_names()[&account_id]);
        }
        Ok(sealed_name)
    }

    /// Returns the action that lets the account `member` request `max_count` top log-probabilities.
    pub fn create_top_count_action(
        &self,
        genesis: &Genesis,
        ledger: Option<&Ledger>,
        member: String,
        max_count: u8,
    ) -> anyhow::Result<FounderAction> {
        let member =
            Box::new(self.seal_account_name(genesis, ledger, &AccountUpdate { member, ..Default::default() })?);
        Ok(FounderAction::Metering(MeteringCommand::GrantTopLogProbabilities { member, max_count }))
    }

    /// Returns the ID of the account that `update` changes, or `None` if it creates one.
    fn find_account(&self, ledger: &Ledger, update: &AccountUpdate) -> anyhow::Result<Option<String>> {
        let (member, names) = (&update.member, self.decrypt_names(ledger)?);
        if let Some((account_id, _)) = names.iter().find(|(_, name)| *name == member) {
            return Ok(Some(account_id.clone()));
        }
        let similar_names: Vec<_> =
            names.values().filter(|name| normalize_name(name) == normalize_name(member)).collect();
        ensure!(
            similar_names.is_empty(),
            "no account is named {member:?}, and names may not differ only in case or spacing; use {similar_names:?}"
        );
        let unreadable_count = ledger.metering.get_sealed_names().len() - names.len();
        ensure!(unreadable_count == 0, MeteringError::OutdatedNames(unreadable_count));
        ensure!(update.may_create_account(), "member={member:?}: {}", MeteringError::UnknownAccount);
        eprintln!("No account is named {member:?}, so this proposal creates one.");
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use shapeshift_protocol::GenesisContents;
    use shapeshift_protocol::genesis::Contact;
    use shapeshift_protocol::metering::{KeyHash, Treasurer, TreasuryCommand};

    use super::*;

    fn create_founders(key_bytes: &[u8]) -> Founders {
        Founders { keys: key_bytes.iter().map(|byte| SecretKey::from_bytes([*byte; 32])).collect() }
    }

    fn create_ledger(Founders { keys }: &Founders) -> Ledger {
        let (config, dataset_digest, nonce) = Default::default();
        let voters = vec![Contact { public_key: keys[0].get_public_key(), addresses: Vec::new() }];
        let founders = keys.iter().map(SecretKey::get_public_key).collect();
        Ledger::new(Genesis::new(GenesisContents { config, founders, voters, dataset_digest, nonce }).into())
    }

    fn execute_signed_action(founders: &Founders, ledger: &mut Ledger, action: FounderAction) {
        let proposal = founders.create_proposal(&ledger.genesis, action, None, Duration::ZERO).unwrap();
        ledger.execute_proposal(&proposal, 0).unwrap();
    }

    #[test]
    fn any_order_of_keys_reads_the_names_after_a_replacement() {
        let first_founders = create_founders(&[1, 2, 3]);
        let mut ledger = create_ledger(&first_founders);
        let update = AccountUpdate { member: "alice".into(), new_key: Some(KeyHash([2; 32])), ..Default::default() };
        let action = first_founders.create_account_action(&ledger.genesis, Some(&ledger), &update).unwrap();
        execute_signed_action(&first_founders, &mut ledger, action);
        let [old_key, new_key] = [3, 4].map(|byte| SecretKey::from_bytes([byte; 32]).get_public_key());
        let action = FounderAction::ReplaceFounderAndNameKeys { old_key, new_key };
        execute_signed_action(&first_founders, &mut ledger, action);

        let create_action = |founders: &Founders, ledger: &Ledger| {
            founders.create_top_count_action(&ledger.genesis, Some(ledger), "alice".into(), 5)
        };
        let new_founder = create_founders(&[4]);
        for founders in [create_founders(&[4, 2]), create_founders(&[2, 4])] {
            let mut ledger = ledger.clone();
            let action = create_action(&founders, &ledger).unwrap();
            assert!(founders.describe_action(&ledger.genesis, &action).unwrap().contains("alice"));
            execute_signed_action(&founders, &mut ledger, action);
            for action in founders.create_resealing_actions(&ledger).unwrap() {
                execute_signed_action(&founders, &mut ledger, action);
            }
            assert_eq!(Vec::from_iter(new_founder.decrypt_names(&ledger).unwrap().into_values()), ["alice"]);
        }
        let error = create_action(&new_founder, &ledger).unwrap_err();
        assert!(error.to_string().contains("reseal-names"), "{error}");
    }

    #[test]
    fn resealing_repairs_a_name_that_a_treasurer_has_made_unreadable() {
        let (founders, treasurer_key) = (create_founders(&[1, 2, 3]), SecretKey::from_bytes([4; 32]));
        let mut ledger = create_ledger(&founders);
        let genesis = ledger.genesis.clone();
        let execute_action = |ledger: &mut Ledger, action| execute_signed_action(&founders, ledger, action);
        execute_action(
            &mut ledger,
            founders.create_treasurer_action(&genesis, treasurer_key.get_public_key(), 1).unwrap(),
        );

        let treasurer = Treasurer::open(&genesis, &ledger.metering, &treasurer_key).unwrap();
        let command = treasurer.create_key_command("mallory", KeyHash([1; 32])).unwrap();
        let mut command = serde_json::to_value(command).unwrap();
        let first_byte = &mut command["AddKey"]["name"]["ciphertext"][0];
        *first_byte = (first_byte.as_u64().unwrap() ^ 1).into();
        let command: TreasuryCommand = serde_json::from_value(command).unwrap();
        ledger
            .execute_proposal(&Proposal::create_treasury_command(&genesis, &treasurer_key, command, [0; 16], 0), 0)
            .unwrap();
        let update = AccountUpdate { member: "alice".into(), new_key: Some(KeyHash([2; 32])), ..Default::default() };
        let error = founders.create_account_action(&genesis, Some(&ledger), &update).unwrap_err();
        assert!(error.to_string().contains("reseal-names"), "{error}");

        for action in founders.create_resealing_actions(&ledger).unwrap() {
            execute_action(&mut ledger, action);
        }
        let names = founders.decrypt_names(&ledger).unwrap();
        assert!(names.len() == 1 && names.iter().all(|(account_id, name)| account_id == name), "{names:?}");
        let action = founders.create_account_action(&genesis, Some(&ledger), &update).unwrap();
        execute_action(&mut ledger, action);
    }
}
