//! The model of an agent: which invites it answers, and what it offers.

use super::*;

impl World<'_> {
    pub(super) fn admit(&mut self, from: usize, agent: usize, invite: Invite) {
        let (directory, duty) = (&self.federation.keys.directory, invite.duty.duty);
        let lanes = directory.organizers[agent].lanes;
        assert_eq!(invite.check(directory, RelayId(from as u16), lanes), Ok(()));
        let clock_ms = self
            .now_ms
            .saturating_add_signed(self.agents[agent].ahead_ms);
        let offer_ms = directory.offer_time_ms(duty.shard, duty.round);
        let answered = self.agents[agent].answered.entry(duty.shard).or_default();
        if duty.round > *answered && offer_ms.abs_diff(clock_ms) <= TOLERANCE_MS {
            *answered = duty.round;
            let leak_ms = u64::from(self.load == Load::LeakySurge);
            let due_ms = self.now_ms + offer_ms.saturating_sub(clock_ms) + leak_ms;
            self.at(due_ms, Event::OfferDue(agent, invite));
        }
    }

    pub(super) fn offer(&mut self, agent: usize, invite: &Invite) {
        let duty = invite.duty.duty;
        let mut batches = Vec::new();
        for (batch, slots) in invite.slots.iter().enumerate() {
            let backlog = self.agents[agent].backlog.entry((duty.shard, batch));
            let mut waiting = backlog.or_default().iter_mut().filter(|p| p.out.is_none());
            let lanes = slots.iter().map(|_| {
                self.serial += 1;
                let label = self.serial;
                self.judge.offered(label, duty);
                let real = waiting
                    .next()
                    .map(|real| real.out = Some((duty.round, label)));
                let class = real.map_or(Class::Cover, |()| Class::Bulk);
                Lane { class, label }
            });
            let lanes: Vec<Lane> = lanes.collect();
            batches.push(self.federation.seal_batch(invite, batch, &lanes));
        }
        let (shard, round, to) = (duty.shard, duty.round, duty.gatherer.0.into());
        let offer = Offer {
            shard,
            round,
            batches,
        };
        let bytes = encode(&offer).len();
        self.send(
            Party::Agent(agent),
            Party::Relay(to),
            bytes,
            Event::Offer(agent, to, offer),
        );
    }
}
