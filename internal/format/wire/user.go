package wire

import "strings"

// UserID returns the lasting id of the person whom a token's claims name, which no rename changes and nobody else is given.
// Tablets need it without a link, so it follows from the token alone, and no setting changes it.
//
// OpenID Connect requires that of "sub". Okta has the login there, and the id in "uid". Elsewhere "uid" may be a directory's login,
// so it counts only in the form of Okta's ids, or beside a "sub" that is an e-mail address.
func UserID(claims map[string]any) string {
	subject, _ := claims["sub"].(string)
	uid, _ := claims["uid"].(string)
	// Names that begin with a control character are the servers' and the stores' own.
	if uid != "" && uid[0] >= ' ' && (strings.HasPrefix(uid, "00u") || strings.Contains(subject, "@")) {
		return uid
	}
	return subject
}
