package stories

import "github.com/grouplog/grouplog/internal/tablet/device/sqlstore"

func init() { sqlstore.CheckEveryTransaction = true }
