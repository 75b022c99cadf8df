package wire

// ReferralsHeader on a request says that the client may be sent Referral frames, and follows them.
const ReferralsHeader = "Grouplog-Referrals"
